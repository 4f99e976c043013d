package trace

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"reflect"
	"time"
	"unicode/utf8"
)

// MaxMilliseconds bounds every time and delay (about 11 days), so that sums of them cannot overflow.
const MaxMilliseconds = 1e9

// FromMilliseconds converts the format's unit to a duration, rounded to a microsecond.
func FromMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(math.Round(milliseconds*1000)) * time.Microsecond
}

// ToMilliseconds converts a duration to the format's unit.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration) / 1e6 }

// ReadFile reads the trace at path. Errors name the path.
func ReadFile(path string) (*Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	trace, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trace, nil
}

// Read parses and resolves a trace. It ignores unknown fields, a byte order mark and
// blank lines, which count for line numbers. An error in a line is a *LineError.
func Read(reader io.Reader) (*Trace, error) {
	parser := parser{trace: &Trace{}, relayByName: map[string]int{}}
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, MaxLineBytes)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\uFEFF")))
		if len(line) == 0 {
			continue
		}
		if parser.parseLine(line, lineNumber); parser.err != nil {
			return nil, &LineError{Line: lineNumber, Err: parser.err}
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return nil, &LineError{Line: lineNumber, Err: fmt.Errorf("line exceeds %d bytes", MaxLineBytes)}
	} else if err != nil {
		return nil, err
	}
	if err := parser.resolveLinkEnds(); err != nil {
		return nil, err
	}
	if err := parser.trace.Resolve(); err != nil {
		return nil, err
	}
	return parser.trace, nil
}

// parser decodes only the fields that a line's type defines, so that an added
// field may reuse the key of another type's field. err holds the first error.
type parser struct {
	trace       *Trace
	relayByName map[string]int
	linkEnds    [][2]string
	fields      map[string]json.RawMessage
	err         error
}

func (p *parser) recordError(format string, arguments ...any) {
	if p.err == nil {
		p.err = fmt.Errorf(format, arguments...)
	}
}

func (p *parser) parseLine(line []byte, lineNumber int) {
	clear(p.fields)
	if !utf8.Valid(line) {
		p.recordError("line is not UTF-8")
	} else if line[0] != '{' {
		p.recordError("line starts with %.20q, expected a JSON object", line)
	} else if err := json.Unmarshal(line, &p.fields); err != nil {
		p.recordError("invalid JSON: %w", err)
	}
	lineType := parseRequired[string](p, "type")
	if (lineType == "relay" || lineType == "link") && len(p.trace.Events) > 0 {
		p.recordError("%s line follows the event of line %d; topology lines come first", lineType, p.trace.Events[0].Line)
	}
	switch lineType {
	case "relay":
		relay := Relay{
			Line:    lineNumber,
			Name:    parseRequired[string](p, "name"),
			Region:  parseOrZero[string](p, "region"),
			Version: int(parseRequired[integer](p, "version")),
			Build:   parseOrZero[Build](p, "build"),
		}
		if hasTransit := parseOptional[bool](p, "transit"); hasTransit != nil {
			relay.NoTransit = !*hasTransit
		}
		p.relayByName[relay.Name] = len(p.trace.Relays)
		p.trace.Relays = append(p.trace.Relays, relay)
	case "link":
		// The relay names are resolved after the last line, since relay and link lines may interleave.
		p.linkEnds = append(p.linkEnds, [2]string{parseRequired[string](p, "a"), parseRequired[string](p, "b")})
		link := Link{Line: lineNumber, LinkProperties: p.parseImpairment().ApplyTo(LinkProperties{}), IsBackup: parseOrZero[bool](p, "backup")}
		replaceIfSet(&link.Cost, p.parseDuration("cost_ms"))
		p.trace.Links = append(p.trace.Links, link)
	default:
		p.parseEvent(EventType(lineType), lineNumber)
	}
}

func (p *parser) parseEvent(eventType EventType, lineNumber int) {
	event := Event{Line: lineNumber, Type: eventType}
	switch {
	case eventType.HasRelay():
		event.Relay = p.parseRelay("relay")
	case eventType.HasLink():
		event.A, event.B = p.parseRelay("a"), p.parseRelay("b")
	case eventType != Mark && eventType != End:
		p.recordError("unknown type %q", eventType)
	}
	if eventTime := p.parseDuration("time_ms"); eventTime != nil {
		event.Time = *eventTime
	} else {
		p.recordError(`field "time_ms" is missing`)
	}
	if eventType.HasName() {
		event.Name = parseRequired[string](p, "name")
	}
	switch eventType {
	case Publish:
		event.Storm = string(p.fields["storm"]) == "true"
	case Unpublish:
		event.Storm, event.Silent = string(p.fields["storm"]) == "true", parseOrZero[bool](p, "silent")
	case Subscribe:
		replaceIfSet(&event.Duration, p.parseDuration("duration_ms"))
		if count := parseOptional[integer](p, "count"); count != nil {
			if event.Count = int(*count); event.Count == 0 {
				p.recordError("count is 0, expected at least 1")
			}
		}
	case Start:
		event.Version, event.Build = int(parseOrZero[integer](p, "version")), parseOrZero[Build](p, "build")
	case Cut, Heal:
		event.OneWay = parseOrZero[bool](p, "one_way")
	case Impair:
		event.Impairment = p.parseImpairment()
	case Mark:
		event.Label = parseRequired[string](p, "label")
	case End:
		p.trace.Expectations, p.trace.Clients = parseOrZero[Expectations](p, "expectations"), parseOrZero[ClientKind](p, "clients")
		if err := p.trace.Clients.Validate(); err != nil {
			p.recordError("clients %v", err)
		}
	}
	p.trace.Events = append(p.trace.Events, event)
}

func (p *parser) parseRelay(key string) int {
	name := parseRequired[string](p, key)
	index, exists := p.relayByName[name]
	if !exists {
		p.recordError("field %q names the undefined relay %q", key, name)
	}
	return index
}

func (p *parser) resolveLinkEnds() error {
	for index, names := range p.linkEnds {
		link := &p.trace.Links[index]
		for side, target := range []*int{&link.A, &link.B} {
			var exists bool
			if *target, exists = p.relayByName[names[side]]; !exists {
				return &LineError{Line: link.Line, Err: fmt.Errorf("link names the undefined relay %q", names[side])}
			}
		}
	}
	return nil
}

func (p *parser) parseImpairment() *Impairment {
	impairment := &Impairment{
		Delay:         p.parseDuration("delay_ms"),
		Jitter:        p.parseDuration("jitter_ms"),
		Loss:          parseOptional[float64](p, "loss"),
		MbitPerSecond: parseOptional[float64](p, "mbit_s"),
	}
	if impairment.MbitPerSecond != nil && *impairment.MbitPerSecond == 0 {
		p.recordError("mbit_s is 0, expected more than 0")
	}
	return impairment
}

func (p *parser) parseDuration(key string) *time.Duration {
	milliseconds := parseOptional[float64](p, key)
	if milliseconds == nil {
		return nil
	}
	if math.Abs(*milliseconds) > MaxMilliseconds {
		p.recordError("%s is %v, expected a magnitude of at most %.0f", key, *milliseconds, MaxMilliseconds)
	}
	return new(FromMilliseconds(*milliseconds))
}

// integer is a whole JSON number in any notation, such as 2.0 or 1e3.
type integer int32

func (i *integer) UnmarshalJSON(data []byte) error {
	var number float64
	err := json.Unmarshal(data, &number)
	if *i = integer(number); err == nil && float64(*i) != number {
		return fmt.Errorf("%v is not a 32-bit integer", number)
	}
	return err
}

// parseOptional returns nil if the field is absent or null.
func parseOptional[T any](p *parser, key string) *T {
	raw, exists := p.fields[key]
	if !exists {
		return nil
	}
	var value *T
	if json.Unmarshal(raw, &value) != nil {
		p.recordError("field %q is %.40q, expected a value of type %s", key, raw, reflect.TypeFor[T]().Name())
	}
	return value
}

func parseOrZero[T any](p *parser, key string) (value T) {
	replaceIfSet(&value, parseOptional[T](p, key))
	return value
}

func parseRequired[T any](p *parser, key string) (value T) {
	parsed := parseOptional[T](p, key)
	if parsed == nil {
		p.recordError("field %q is missing", key)
	}
	replaceIfSet(&value, parsed)
	return value
}
