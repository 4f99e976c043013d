package trace

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"time"
)

// encodedLine is the union of the fields of all line types.
type encodedLine struct {
	Type          string       `json:"type"`
	Time          *float64     `json:"time_ms,omitempty"`
	Relay         string       `json:"relay,omitempty"`
	Name          string       `json:"name,omitempty"`
	Region        *string      `json:"region,omitempty"`
	Version       int          `json:"version,omitempty"`
	Build         Build        `json:"build,omitempty"`
	HasTransit    *bool        `json:"transit,omitempty"`
	Count         int          `json:"count,omitempty"`
	A             string       `json:"a,omitempty"`
	B             string       `json:"b,omitempty"`
	Delay         *float64     `json:"delay_ms,omitempty"`
	Jitter        *float64     `json:"jitter_ms,omitempty"`
	Loss          *float64     `json:"loss,omitempty"`
	MbitPerSecond *float64     `json:"mbit_s,omitempty"`
	Cost          float64      `json:"cost_ms,omitempty"`
	IsBackup      bool         `json:"backup,omitempty"`
	Label         *string      `json:"label,omitempty"`
	Silent        bool         `json:"silent,omitempty"`
	OneWay        bool         `json:"one_way,omitempty"`
	Storm         bool         `json:"storm,omitempty"`
	Expectations  Expectations `json:"expectations,omitzero"`
	Clients       ClientKind   `json:"clients,omitempty"`
	Duration      float64      `json:"duration_ms,omitempty"`
}

// WriteFile writes a resolved trace to path.
func WriteFile(path string, trace *Trace) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(Write(file, trace), file.Close())
}

// Write writes a resolved trace: relays, links, then events, with no blank lines.
// To keep the line numbers of a trace that was read from a file, copy that file instead.
func Write(writer io.Writer, trace *Trace) error {
	buffered := bufio.NewWriterSize(writer, 1<<16)
	encoder := json.NewEncoder(buffered)
	encoder.SetEscapeHTML(false)
	var err error
	writeLine := func(line encodedLine) {
		if err == nil {
			err = encoder.Encode(line)
		}
	}
	for _, relay := range trace.Relays {
		line := encodedLine{Type: "relay", Name: relay.Name, Region: &relay.Region, Version: relay.Version, Build: relay.Build}
		if relay.NoTransit {
			line.HasTransit = new(false)
		}
		writeLine(line)
	}
	for _, link := range trace.Links {
		line := encodedLine{
			Type: "link", A: trace.Relays[link.A].Name, B: trace.Relays[link.B].Name,
			Delay: encodeDuration(&link.Delay), Jitter: encodeDuration(&link.Jitter), Loss: &link.Loss,
			Cost: ToMilliseconds(link.Cost), IsBackup: link.IsBackup,
		}
		if link.MbitPerSecond != DefaultMbitPerSecond {
			line.MbitPerSecond = &link.MbitPerSecond
		}
		writeLine(line)
	}
	for index := range trace.Events {
		writeLine(encodeEvent(trace, &trace.Events[index]))
	}
	if err != nil {
		return err
	}
	return buffered.Flush()
}

func encodeEvent(trace *Trace, event *Event) encodedLine {
	line := encodedLine{
		Type: string(event.Type), Time: encodeDuration(&event.Time), Name: event.Name, Version: event.Version, Build: event.Build,
		Count: event.Count, Silent: event.Silent, OneWay: event.OneWay, Storm: event.Storm, Duration: ToMilliseconds(event.Duration),
	}
	if event.Type.HasRelay() {
		line.Relay = trace.Relays[event.Relay].Name
	}
	if event.Type.HasLink() {
		line.A, line.B = trace.Relays[event.A].Name, trace.Relays[event.B].Name
	}
	switch event.Type {
	case Impair:
		line.Delay, line.Jitter = encodeDuration(event.Impairment.Delay), encodeDuration(event.Impairment.Jitter)
		line.Loss, line.MbitPerSecond = event.Impairment.Loss, event.Impairment.MbitPerSecond
	case Mark:
		line.Label = &event.Label
	case End:
		line.Expectations, line.Clients = trace.Expectations, trace.Clients
	}
	return line
}

func encodeDuration(duration *time.Duration) *float64 {
	if duration == nil {
		return nil
	}
	return new(ToMilliseconds(*duration))
}
