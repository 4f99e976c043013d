// Package history defines the output of a lab run: what the observers saw
// (history.jsonl) and what the runner measured (measurements.jsonl).
// docs/lab-formats.md describes both. All times count from the run's time 0.
package history

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// Names of the files in a run's output directory.
const (
	FileName             = "history.jsonl"
	MeasurementsFileName = "measurements.jsonl"
)

// ObservationType says what an observer saw.
type ObservationType uint8

// Observation types.
const (
	Active ObservationType = iota
	Ended
	Connected
	Disconnected
)

var observationTypeNames = [...]string{"active", "ended", "connected", "disconnected"}

// String returns the value of the line's "type" field.
func (t ObservationType) String() string { return observationTypeNames[t] }

// Observation is one line of one relay's observer.
type Observation struct {
	Time       time.Duration
	Type       ObservationType
	Broadcasts []int32 // Active, Ended: indexes into the trace's Names
	Routes     []Route // Active: for some of Broadcasts, in the same order
}

// Route is the hop list with which a broadcast was announced.
type Route struct {
	Broadcast     int32  `json:"broadcast"`
	PublicationID uint64 `json:"publication"`
	// Chain holds indexes into the trace's Relays, or UnknownRelay, from the origin to the observer's relay.
	Chain []int `json:"chain"`
}

// UnknownRelay stands for a hop ID that no relay of the trace has.
const UnknownRelay = -1

// Applied records that the event on trace line Line was issued at Time.
type Applied struct {
	Time time.Duration
	Line int
	// Relay, if set, replaces the event's relay: a Go publisher was there at Time.
	Relay *int
}

// History is a whole run in memory.
type History struct {
	// Applied is in any order. Several hosts may have applied the same line.
	Applied []Applied
	// Events holds the stop, start, move, end and one-way cut and heal events that the trace did not schedule, in any order. Their Line is 0.
	Events []trace.Event
	// Observations is indexed like the trace's Relays; each relay's are in order.
	Observations [][]Observation
	// LostHosts lists the merged histories that stop before the trace's end event.
	LostHosts []LostHost
}

// GetEndTime returns the time of an unscheduled end event, or else that of the end event of workload.
func (h *History) GetEndTime(workload *trace.Trace) time.Duration {
	if index := slices.IndexFunc(h.Events, func(event trace.Event) bool { return event.Type == trace.End }); index >= 0 {
		return h.Events[index].Time
	}
	return workload.GetDuration()
}

// LostHost describes a truncated history.
type LostHost struct {
	Path     string
	Relays   []int         // the relays whose observers appear in it
	LastTime time.Duration // the greatest time in it
}

// ApplyOnSchedule returns the Applied records of a run that issued every event of workload at its time.
func ApplyOnSchedule(workload *trace.Trace) []Applied {
	applied := make([]Applied, len(workload.Events))
	for index, event := range workload.Events {
		applied[index] = Applied{Time: event.Time, Line: event.Line}
	}
	return applied
}
