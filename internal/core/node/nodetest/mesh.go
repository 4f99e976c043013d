// Package nodetest joins nodes in memory, in virtual time, for the unit tests of the core.
package nodetest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Step is the resolution of virtual time.
const Step = 25 * time.Millisecond

// maxRoundCount bounds the rounds at one point in time, so that a livelock fails the test.
const maxRoundCount = 100_000

// Mesh is a set of relays with one clock.
type Mesh struct {
	Now    timing.Time
	Relays []*Relay

	tb           testing.TB
	processCount uint64
}

// Relay is a node with one publisher.
type Relay struct {
	*node.Node
	*Publisher
	ID               uint64
	RouteChangeCount int    // The calls of node.Config.OnRouteChange.
	OnRound          func() // If not nil, it follows each round that the mesh runs.

	mesh       *Mesh
	config     node.Config
	publishers []*Publisher
	endpoints  []*Endpoint
}

// NewMesh returns relayCount relays without links.
func NewMesh(tb testing.TB, relayCount int) *Mesh {
	m := &Mesh{tb: tb}
	for range relayCount {
		m.AddRelay(node.Config{})
	}
	return m
}

// NewPath returns relayCount relays, each linked to the next, once their trees have formed.
func NewPath(tb testing.TB, relayCount int, isV1 bool) *Mesh {
	m := NewMesh(tb, relayCount)
	for index := range relayCount - 1 {
		m.AddLink(index, index+1, isV1)
	}
	m.AdvanceTime(2 * time.Second)
	return m
}

// RunVersions runs test as one subtest for each version of the protocol.
func RunVersions(t *testing.T, test func(t *testing.T, isV1 bool)) {
	t.Run("v1", func(t *testing.T) { test(t, true) })
	t.Run("v2", func(t *testing.T) { test(t, false) })
}

// AddRelay starts a relay. Of config it uses the limit, the policy and Flush.
func (m *Mesh) AddRelay(config node.Config) *Relay {
	r := &Relay{ID: 1<<40 + uint64(len(m.Relays)), mesh: m, config: config}
	r.config.RelayID, r.config.WallClockAtZero, r.config.OnRouteChange = r.ID, time.Unix(1_800_000_000, 0), func(string) { r.RouteChangeCount++ }
	r.Restart()
	m.Relays = append(m.Relays, r)
	return r
}

// Restart replaces the relay's process by one without links, as after a crash.
func (r *Relay) Restart() {
	for _, e := range r.endpoints {
		e.IsCut, e.Remote.IsCut = true, true
	}
	r.mesh.processCount++
	r.config.Seed, r.endpoints, r.publishers = r.mesh.processCount, nil, nil
	r.Node = node.New(r.config, r.mesh.Now)
	r.Publisher = r.AddPublisher()
}

// RestartWithClockStep is Restart on a host whose wall clock has been changed by step.
func (r *Relay) RestartWithClockStep(step time.Duration) {
	r.config.WallClockAtZero = r.config.WallClockAtZero.Add(step)
	r.Restart()
}

// PauseProcess runs the other relays for duration, and then resumes this one.
func (r *Relay) PauseProcess(duration time.Duration) {
	m, all := r.mesh, r.mesh.Relays
	m.Relays = slices.DeleteFunc(slices.Clone(all), func(other *Relay) bool { return other == r })
	m.AdvanceTime(duration - Step)
	m.Relays = all
	m.AdvanceStep()
}

// AddSecondProcess starts another relay with the ID of r.
func (r *Relay) AddSecondProcess() *Relay {
	second := &Relay{ID: r.ID, mesh: r.mesh, config: r.config}
	second.Restart()
	r.mesh.Relays = append(r.mesh.Relays, second)
	return second
}

// RunUntilIdle delivers all data that is due, without advancing the time.
func (m *Mesh) RunUntilIdle() {
	for roundCount, isBusy := 0, true; isBusy; roundCount++ {
		if isBusy = false; roundCount == maxRoundCount {
			m.tb.Fatalf("the mesh is not idle after %d rounds at %v", roundCount, m.Now)
		}
		for _, r := range m.Relays {
			if isBusy = r.Run() <= m.Now || isBusy; r.OnRound != nil {
				r.OnRound()
			}
		}
		for _, r := range m.Relays {
			for _, e := range r.endpoints {
				isBusy = e.DeliverInput() || isBusy
			}
		}
	}
}

// AdvanceTime runs the mesh for duration.
func (m *Mesh) AdvanceTime(duration time.Duration) {
	m.RunUntilIdle()
	for range duration / Step {
		m.AdvanceStep()
	}
}

// AdvanceStep advances the time by Step from Now, and then runs the mesh.
func (m *Mesh) AdvanceStep() {
	m.Now += Step
	for _, r := range m.Relays {
		r.Advance(m.Now)
		for _, p := range r.publishers {
			p.deliverAnswers()
		}
		for _, e := range r.endpoints {
			e.refillCredit()
		}
	}
	m.RunUntilIdle()
}

// AdvanceUntil runs the mesh until condition holds, and fails the test if that takes more than timeout.
func (m *Mesh) AdvanceUntil(timeout time.Duration, description string, condition func() bool) {
	m.tb.Helper()
	for deadline := m.Now + timeout; !condition(); m.AdvanceTime(Step) {
		require.Less(m.tb, m.Now, deadline, "expected within %v: %s", timeout, description)
	}
}

// FindAnnounced returns the publication of name that subscribers see, or nil.
func (r *Relay) FindAnnounced(name string) *claims.Publication {
	return r.Announcer.FindAnnounced([]byte(name))
}

// CountAnnounced returns the number of broadcasts that subscribers see.
func (r *Relay) CountAnnounced() int { return r.Table.GetStatistics().AnnouncedCount }

// Watcher decodes the output of an announce.Watcher.
type Watcher struct {
	*announce.Watcher
	// Hops has the hop list of each suffix's last message.
	Hops map[string][]uint64

	mesh *Mesh
}

// AddWatcher adds a watcher of prefix.
func (r *Relay) AddWatcher(prefix string) *Watcher {
	return r.AddCustomWatcher(announce.WatcherConfig{Prefix: prefix, Wake: func() {}})
}

// AddCustomWatcher is AddWatcher with a whole configuration.
func (r *Relay) AddCustomWatcher(config announce.WatcherConfig) *Watcher {
	return &Watcher{r.Announcer.AddWatcher(config), map[string][]uint64{}, r.mesh}
}

// ReadEvents returns the watcher's pending output, as "+suffix" for a start and "-suffix" for an end.
func (w *Watcher) ReadEvents() (events []string) {
	output := w.AppendOutput(nil, 1<<30)
	w.mesh.RunUntilIdle() // The initial scan may wait for bulk work.
	for _, message := range DecodeAnnouncements(w.mesh.tb, w.AppendOutput(output, 1<<30)) {
		sign := "-"
		if message.Active {
			sign = "+"
		}
		events, w.Hops[string(message.Suffix)] = append(events, sign+string(message.Suffix)), message.Hops
	}
	return events
}

// DecodeAnnouncements decodes whole moq-lite-04 messages.
func DecodeAnnouncements(tb testing.TB, data []byte) (messages []v1.Announce) {
	for len(data) > 0 {
		var message v1.Announce
		byteCount, err := v1.ParseAnnounce(data, &message)
		require.NotZero(tb, byteCount, err) // An alias may exceed the limit of a name.
		messages, data = append(messages, v1.Announce{Active: message.Active, Suffix: message.Suffix, Hops: message.Hops}), data[byteCount:]
	}
	return messages
}

// GenerateNames returns count distinct names of a usual length.
func GenerateNames(first, count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("events/customer-%d/room-%08x/camera.hang", (first+index)%97, uint32(first+index)*2654435761)
	}
	return names
}
