package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	blockBytes   = 1 << 20
	maxLineBytes = 64 << 20
)

// ReadFiles reads and merges the histories that the hosts of one run of workload wrote.
// It ignores unknown fields, blank lines, and an incomplete last line.
func ReadFiles(workload *trace.Trace, paths ...string) (*History, error) {
	merged := &History{Observations: make([][]Observation, len(workload.Relays))}
	for _, path := range paths {
		blocks, err := parseFile(workload, path)
		if err == nil {
			err = merged.mergeHost(workload, path, blocks)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return merged, nil
}

func (h *History) mergeHost(workload *trace.Trace, path string, blocks []*block) error {
	host := LostHost{Path: path, LastTime: math.MinInt64}
	isOnHost := make([]bool, len(workload.Relays))
	isComplete := false
	for _, block := range blocks {
		for _, applied := range block.applied {
			isComplete = isComplete || applied.Line == workload.Events[len(workload.Events)-1].Line
			host.LastTime = max(host.LastTime, applied.Time)
		}
		h.Applied, h.Events = append(h.Applied, block.applied...), append(h.Events, block.events...)
		for index, relay := range block.relays {
			if !isOnHost[relay] {
				if len(h.Observations[relay]) > 0 {
					return fmt.Errorf("the observer of relay %q is in another history too", workload.Relays[relay].Name)
				}
				isOnHost[relay] = true
				host.Relays = append(host.Relays, relay)
			}
			host.LastTime = max(host.LastTime, block.observations[index].Time)
			h.Observations[relay] = append(h.Observations[relay], block.observations[index])
		}
	}
	if host.LastTime == math.MinInt64 {
		return errors.New("history has no lines")
	}
	if !isComplete {
		h.LostHosts = append(h.LostHosts, host)
	}
	return nil
}

// block holds consecutive lines of a file. relays and observations are parallel.
type block struct {
	applied      []Applied
	events       []trace.Event
	relays       []int
	observations []Observation
	err          error
}

// parseFile splits the file at line boundaries and parses the blocks in parallel.
func parseFile(workload *trace.Trace, path string) ([]*block, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	parser := lineParser{relayByName: map[string]int{}, linkByEnds: map[[2]int]int{}, nameCount: len(workload.Names)}
	for index, relay := range workload.Relays {
		parser.relayByName[relay.Name] = index
	}
	for index, link := range workload.Links {
		parser.linkByEnds[[2]int{link.A, link.B}], parser.linkByEnds[[2]int{link.B, link.A}] = index, index
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var blocks []*block
	var remainder []byte
	var readError error
	for lineNumber := 1; readError == nil; {
		if len(remainder) > maxLineBytes {
			readError = fmt.Errorf("line %d exceeds %d bytes", lineNumber, maxLineBytes)
			break
		}
		data := make([]byte, len(remainder)+blockBytes)
		var byteCount int
		byteCount, readError = io.ReadFull(file, data[copy(data, remainder):])
		data = data[:len(remainder)+byteCount]
		boundary := bytes.LastIndexByte(data, '\n') + 1
		if readError != nil && json.Valid(data[boundary:]) {
			boundary = len(data)
		}
		remainder = data[boundary:]
		parsed, firstLineNumber := &block{}, lineNumber
		blocks = append(blocks, parsed)
		lineNumber += bytes.Count(data, []byte{'\n'})
		group.Go(func() error {
			parsed.err = parser.parseBlock(parsed, data[:boundary], firstLineNumber)
			return parsed.err
		})
	}
	if group.Wait() != nil {
		return nil, blocks[slices.IndexFunc(blocks, func(b *block) bool { return b.err != nil })].err
	}
	if !errors.Is(readError, io.EOF) && !errors.Is(readError, io.ErrUnexpectedEOF) {
		return nil, readError
	}
	return blocks, nil
}

type lineParser struct {
	relayByName map[string]int
	linkByEnds  map[[2]int]int
	nameCount   int
}

func (p lineParser) parseBlock(parsed *block, data []byte, lineNumber int) error {
	for line := range bytes.Lines(bytes.TrimPrefix(data, []byte("\uFEFF"))) {
		if line = bytes.TrimSpace(line); len(line) > 0 {
			if err := p.parseLine(parsed, line); err != nil {
				return fmt.Errorf("line %d: %w", lineNumber, err)
			}
		}
		lineNumber++
	}
	return nil
}

func (p lineParser) parseLine(parsed *block, line []byte) error {
	var fields struct {
		Type       string    `json:"type"`
		Time       *float64  `json:"time_us"`
		Line       int       `json:"line"`
		Relay      string    `json:"relay"`
		To         string    `json:"to"`
		Broadcasts indexList `json:"broadcasts"`
		Routes     []Route   `json:"routes"`
	}
	if err := json.Unmarshal(line, &fields); err != nil {
		return fmt.Errorf("invalid JSON: %w", err)
	}
	observationType := slices.Index(observationTypeNames[:], fields.Type)
	eventType := trace.EventType(fields.Type)
	isEvent := slices.Contains([]trace.EventType{trace.Stop, trace.Start, trace.Move, trace.End, trace.Cut, trace.Heal}, eventType)
	if observationType < 0 && !isEvent && fields.Type != "applied" {
		return fmt.Errorf("unknown type %q", fields.Type)
	}
	if fields.Time == nil || math.Abs(*fields.Time) > 2000*trace.MaxMilliseconds {
		return errors.New(`field "time_us" is missing or out of range`)
	}
	lineTime := time.Duration(*fields.Time) * time.Microsecond
	switch {
	case eventType == trace.End:
		parsed.events = append(parsed.events, trace.Event{Type: eventType, Time: lineTime})
		return nil
	case fields.Type == "applied" && fields.Relay == "":
		parsed.applied = append(parsed.applied, Applied{Time: lineTime, Line: fields.Line})
		return nil
	}
	relay, exists := p.relayByName[fields.Relay]
	if !exists {
		return fmt.Errorf("relay %q is not in the trace", fields.Relay)
	}
	if len(fields.Broadcasts) > 0 && int(slices.Max(fields.Broadcasts)) >= p.nameCount {
		return fmt.Errorf("broadcast index %d is outside the trace's %d published names", slices.Max(fields.Broadcasts), p.nameCount)
	}
	destination, exists := p.relayByName[fields.To]
	if !exists && (eventType == trace.Move || eventType.HasLink()) {
		return fmt.Errorf("relay %q is not in the trace", fields.To)
	}
	switch {
	case observationType >= 0:
		parsed.relays = append(parsed.relays, relay)
		parsed.observations = append(parsed.observations,
			Observation{Time: lineTime, Type: ObservationType(observationType), Broadcasts: fields.Broadcasts, Routes: fields.Routes})
	case eventType.HasLink():
		link, exists := p.linkByEnds[[2]int{relay, destination}]
		if !exists {
			return fmt.Errorf("no link of the trace joins %q and %q", fields.Relay, fields.To)
		}
		parsed.events = append(parsed.events, trace.Event{Type: eventType, Time: lineTime, A: relay, B: destination, Link: link, OneWay: true})
	case eventType == trace.Move:
		for _, broadcast := range fields.Broadcasts {
			parsed.events = append(parsed.events, trace.Event{Type: eventType, Time: lineTime, Relay: relay, To: destination, Broadcast: int(broadcast)})
		}
	case isEvent:
		parsed.events = append(parsed.events, trace.Event{Type: eventType, Time: lineTime, Relay: relay})
	default:
		parsed.applied = append(parsed.applied, Applied{Time: lineTime, Line: fields.Line, Relay: new(relay)})
	}
	return nil
}

// indexList decodes an array of indexes without reflection, which would dominate the read time.
type indexList []int32

// UnmarshalJSON relies on encoding/json having checked the syntax of data.
func (l *indexList) UnmarshalJSON(data []byte) error {
	if data[0] != '[' {
		return fmt.Errorf("broadcasts is %.40q, expected an array", data)
	}
	indexes := make([]int32, 0, bytes.Count(data, []byte{','})+1)
	value := int64(-1)
	for _, character := range data[1:] {
		switch {
		case character >= '0' && character <= '9' && value < math.MaxInt32/10:
			value = max(value, 0)*10 + int64(character-'0')
		case character == ',' || character == ']':
			if value >= 0 {
				indexes = append(indexes, int32(value))
			}
			value = -1
		case character > ' ':
			return fmt.Errorf("broadcasts is %.40q, expected non-negative 32-bit integers", data)
		}
	}
	*l = indexes
	return nil
}
