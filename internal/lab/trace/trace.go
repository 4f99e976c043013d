// Package trace defines the input of a lab run, a topology and timed events,
// and reads and writes it as JSON Lines. docs/lab-formats.md describes the format.
package trace

import (
	"fmt"
	"slices"
	"sort"
	"time"
)

// FileName is the name of the trace in a run's output directory.
const FileName = "trace.jsonl"

// Limits and defaults of the format.
const (
	MaxNameBytes         = 1024
	MaxLineBytes         = 1 << 20
	DefaultMbitPerSecond = 1000
)

// Trace is a topology and its events. Relays, links and names are referred to by index.
// A Trace built in memory must pass through Resolve before use; Read does that itself.
type Trace struct {
	Relays []Relay
	Links  []Link
	// Events are in order of Time, and the last one is the only End.
	Events []Event
	// Expectations and Clients are stored on the end line.
	Expectations Expectations
	Clients      ClientKind
	// Names lists the distinct names in order of first Publish. Set by Resolve.
	Names []string
}

// ClientKind selects the publishers and subscribers. With the zero value, they are plain sessions that stay at their relay.
type ClientKind string

// GoClients use the Go package, and move to another relay when theirs drains or fails.
const GoClients ClientKind = "go"

// Validate returns an error for an unknown kind.
func (k ClientKind) Validate() error {
	if k != "" && k != GoClients {
		return fmt.Errorf("is %q, expected %q or no value", k, GoClients)
	}
	return nil
}

// Relay is one relay process.
type Relay struct {
	Line    int // line number, from 1; Resolve assigns it if it is 0
	Name    string
	Region  string
	Version int // 1 or 2
	Build   Build
	// NoTransit means that the relay exports only its own publications: it can only be the first or last relay of a path.
	NoTransit bool
}

// Build selects the binary of a relay. The zero value is NewBuild in a Relay, and the previous build in a Start event.
type Build string

// The builds between which a trace can upgrade.
const (
	NewBuild Build = "new"
	OldBuild Build = "old"
)

// Link is one peering between the relays at indexes A and B.
type Link struct {
	Line int // line number, from 1; Resolve assigns it if it is 0
	A, B int
	LinkProperties
	// Cost and IsBackup make both relays prefer other links. They do not change what is reachable.
	Cost     time.Duration
	IsBackup bool
}

// LinkProperties apply to each direction of a link.
type LinkProperties struct {
	Delay         time.Duration // one-way
	Jitter        time.Duration // upper bound of a uniform extra delay
	Loss          float64       // per packet, from 0 to 1
	MbitPerSecond float64       // Resolve replaces a Link's 0 with DefaultMbitPerSecond
}

// Impairment holds the link properties that an Impair event replaces. A nil field is unchanged.
type Impairment struct {
	Delay, Jitter       *time.Duration
	Loss, MbitPerSecond *float64
}

// ApplyTo returns properties with the impairment's fields replaced.
func (i *Impairment) ApplyTo(properties LinkProperties) LinkProperties {
	replaceIfSet(&properties.Delay, i.Delay)
	replaceIfSet(&properties.Jitter, i.Jitter)
	replaceIfSet(&properties.Loss, i.Loss)
	replaceIfSet(&properties.MbitPerSecond, i.MbitPerSecond)
	return properties
}

func replaceIfSet[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}

// EventType is the value of an event line's "type" field.
type EventType string

// Event types.
const (
	Publish   EventType = "publish"
	Unpublish EventType = "unpublish"
	Subscribe EventType = "subscribe"
	Kill      EventType = "kill"
	Stop      EventType = "stop"
	Start     EventType = "start"
	Pause     EventType = "pause"
	Resume    EventType = "resume"
	Cut       EventType = "cut"
	Heal      EventType = "heal"
	Impair    EventType = "impair"
	Mark      EventType = "mark"
	End       EventType = "end"
	// Move occurs only in a history: the publisher of Broadcast that is or last was at Relay continues at To.
	Move EventType = "move"
)

// HasName reports whether events of this type have Name and Broadcast.
func (t EventType) HasName() bool { return t == Publish || t == Unpublish || t == Subscribe }

// HasRelay reports whether events of this type have Relay.
func (t EventType) HasRelay() bool {
	return t.HasName() || t == Kill || t == Stop || t == Start || t == Pause || t == Resume
}

// HasLink reports whether events of this type have A, B and Link.
func (t EventType) HasLink() bool { return t == Cut || t == Heal || t == Impair }

// Event is one timed line. An event that finds nothing to change, such as Kill
// of a relay that is down or Resume of one that is not paused, has no effect.
type Event struct {
	Line int // line number, from 1; Resolve assigns it if it is 0
	Type EventType
	Time time.Duration // negative in the preload

	Relay     int           // index into Trace.Relays
	Name      string        // broadcast name
	Broadcast int           // index into Trace.Names, or -1 if Name is never published; set by Resolve
	Count     int           // Subscribe: number of subscribers; Resolve replaces 0 with 1
	Version   int           // Start: 1 or 2; Resolve replaces 0 with the relay's previous version
	Build     Build         // Start
	To        int           // Move: index into Trace.Relays
	Duration  time.Duration // Subscribe: the time until the subscribers leave, from time 0 in the preload, or 0 if they stay

	A, B       int         // relay indexes in the order of the line, which OneWay refers to
	Link       int         // index into Trace.Links; set by Resolve
	Impairment *Impairment // Impair

	Label string // Mark

	Silent bool // Unpublish
	OneWay bool // Cut, Heal
	Storm  bool // Publish, Unpublish: reported apart from background churn
}

// GetLeaveTime returns when the subscribers of a Subscribe event leave, if they do.
func (e *Event) GetLeaveTime() (leaveTime time.Duration, isLeaving bool) {
	return max(e.Time, 0) + e.Duration, e.Duration > 0
}

// Expectations are limits that a scenario sets beyond the promises. A nil field sets no limit.
type Expectations struct {
	// MaxRestarts limits the restarts, over all observers, of broadcasts whose
	// publisher stayed live and reachable.
	MaxRestarts *int `json:"max_restarts,omitempty" toml:"max_restarts" range:"0 1e18"`
	// MaxLostFrames and MaxDuplicatedFrames limit the totals over subscribers
	// whose own relay and publisher's relay stayed up.
	MaxLostFrames       *int `json:"max_lost_frames,omitempty" toml:"max_lost_frames" range:"0 1e18"`
	MaxDuplicatedFrames *int `json:"max_duplicated_frames,omitempty" toml:"max_duplicated_frames" range:"0 1e18"`
	// MaxRecoveryMS declares a deliberate overload: starts may be late until this long after the last fault or storm.
	MaxRecoveryMS *int `json:"max_recovery_ms,omitempty" toml:"max_recovery_ms" range:"0 1e9"`
}

// GetDuration returns the time of the End event.
func (t *Trace) GetDuration() time.Duration { return t.Events[len(t.Events)-1].Time }

// HasOldBuild reports whether any relay ever runs OldBuild.
func (t *Trace) HasOldBuild() bool {
	return slices.ContainsFunc(t.Relays, func(relay Relay) bool { return relay.Build == OldBuild }) ||
		slices.ContainsFunc(t.Events, func(event Event) bool { return event.Build == OldBuild })
}

// FindRelay returns the index of the relay called name, or -1.
func (t *Trace) FindRelay(name string) int {
	return slices.IndexFunc(t.Relays, func(relay Relay) bool { return relay.Name == name })
}

// FindEvent returns the index in Events of the event on line number line.
func (t *Trace) FindEvent(line int) (index int, exists bool) {
	return sort.Find(len(t.Events), func(index int) int { return line - t.Events[index].Line })
}
