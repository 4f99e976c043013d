package rollout

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/source"
)

// The times of a modelled deployment, from the start of its command.
const (
	stopDelay        = 5 * time.Second
	startDelay       = 7 * time.Second
	synchronizeDelay = 2 * time.Second
	tableSize        = 1000
)

// modelRelay is a relay whose state is a function of the virtual time.
type modelRelay struct {
	peerNames                    []string
	build                        Build
	startTime                    time.Time
	isDead, isCordoned, isHidden bool
	// isUnreachable drops the packets of its admin server. spareName is a peer that only its present process has chosen from DNS.
	isUnreachable bool
	spareName     string
	noTransit     bool
	sessionCount  int
	sources       []source.Status
	// deployTime is the start of a deployment in progress, or zero.
	deployTime time.Time
	nextBuild  Build
	// defect is what goes wrong with the build "new".
	defect string
}

// modelFleet implements Fleet and Operator. A name that begins with "external" is an external relay.
type modelFleet struct {
	t             *testing.T
	relays        map[string]*modelRelay
	deployVersion string
	batches       [][]string
	batchTime     time.Time
	savedState    []byte
	output        strings.Builder
	// handleBatch is the health command.
	handleBatch func(names []string) error
}

// newModelFleet takes links written as "a-b b-c".
func newModelFleet(t *testing.T, links string) *modelFleet {
	m := &modelFleet{t: t, relays: map[string]*modelRelay{}, savedState: []byte("{}"), handleBatch: func([]string) error { return nil }}
	for link := range strings.FieldsSeq(links) {
		ends := strings.Split(link, "-")
		for side, name := range ends {
			if m.relays[name] == nil {
				m.relays[name] = &modelRelay{build: Build{"old", "v1"}, startTime: time.Now().Add(-time.Hour), isHidden: strings.HasPrefix(name, "external")}
			}
			if len(ends) == 2 && ends[0] != ends[1] && !slices.Contains(m.relays[name].peerNames, ends[1-side]) {
				m.relays[name].peerNames = append(m.relays[name].peerNames, ends[1-side])
			}
		}
	}
	return m
}

func formatRing(relayCount int) (links string) {
	for index := range relayCount {
		links += fmt.Sprintf(" r%02d-r%02d", index, (index+1)%relayCount)
	}
	return links
}

// formatTiers links the edges of each region to its two gateways, and all gateways to each other.
func formatTiers(regionCount, edgesPerRegion int) (links string) {
	for gateway := range 2 * regionCount {
		for edge := range edgesPerRegion {
			links += fmt.Sprintf(" g%02d-e%02d.%02d", gateway, gateway/2, edge)
		}
		for other := range gateway {
			links += fmt.Sprintf(" g%02d-g%02d", gateway, other)
		}
	}
	return links
}

func (r *modelRelay) hasDefect(defect string) bool {
	return r.defect == defect && r.build.Version == "new"
}

func (r *modelRelay) isRunning() bool {
	if !r.deployTime.IsZero() && time.Since(r.deployTime) >= startDelay {
		r.build, r.startTime, r.deployTime = r.nextBuild, r.deployTime.Add(startDelay), time.Time{}
	}
	if r.hasDefect("crashes") && time.Since(r.startTime) > 20*time.Second {
		r.startTime = time.Now()
	}
	return !r.isDead && !r.hasDefect("does not start") && (r.deployTime.IsZero() || time.Since(r.deployTime) < stopDelay)
}

func (m *modelFleet) CrawlRelays(ctx context.Context) []fleet.Relay {
	return m.QueryRelays(ctx, slices.DeleteFunc(slices.Sorted(maps.Keys(m.relays)), func(name string) bool { return strings.HasPrefix(name, "external") }))
}

func (m *modelFleet) QueryRelays(_ context.Context, names []string) (relays []fleet.Relay) {
	for _, name := range names {
		relay, answer := m.relays[name], fleet.Relay{Address: name}
		if !relay.isRunning() || relay.isHidden || relay.isUnreachable {
			answer.Error, answer.IsRefused = "no answer", !relay.isUnreachable
			relays = append(relays, answer)
			continue
		}
		answer.Status = &admin.Status{
			Name: name, Version: relay.build.Version, Protocol: relay.build.Protocol, Uptime: time.Since(relay.startTime), State: admin.StateReady,
			NoTransit: relay.noTransit, DiscoversPeers: relay.spareName != "", Counts: admin.Counts{AnnouncedBroadcasts: tableSize, ClientSessions: relay.sessionCount},
			Sources: relay.sources,
		}
		switch {
		case relay.isCordoned:
			answer.Status.State = admin.StateCordoned
		case answer.Status.Uptime < synchronizeDelay || relay.hasDefect("is not ready"):
			answer.Status.State = admin.StateSynchronizing
		case relay.hasDefect("lacks the table"):
			answer.Status.Counts.AnnouncedBroadcasts = tableSize / 2
		}
		for index, peerName := range relay.peerNames {
			if m.hasForgottenPeer(name, peerName) {
				continue
			}
			peer := admin.Peer{Name: peerName, State: admin.PeerUp, Dialer: name < peerName, External: strings.HasPrefix(peerName, "external")}
			if !m.relays[peerName].isRunning() || index == 0 && relay.hasDefect("lacks a link") || peer.External && answer.Status.Uptime < 10*time.Second {
				peer.State = admin.PeerDown
			}
			answer.Peers = append(answer.Peers, peer)
		}
		relays = append(relays, answer)
	}
	return relays
}

// hasForgottenPeer reports whether the relay name does not list a peer that it had at first.
func (m *modelFleet) hasForgottenPeer(name, peerName string) bool {
	relay, peer := m.relays[name], m.relays[peerName]
	hasDropped := func(dialer *modelRelay, listenerName string) bool {
		return dialer.build.Version == "new" && dialer.spareName == listenerName || dialer.hasDefect("lacks an entry") && dialer.peerNames[0] == listenerName ||
			dialer.hasDefect("lacks all entries")
	}
	return hasDropped(relay, peerName) || hasDropped(peer, name) || peer.isDead && name > peerName && relay.build.Version == "new"
}

func (m *modelFleet) StartDeployment(name, protocol string) (int, func() error, error) {
	if time.Now().After(m.batchTime) || len(m.batches) == 0 {
		m.batches, m.batchTime = append(m.batches, nil), time.Now()
	}
	m.batches[len(m.batches)-1] = append(m.batches[len(m.batches)-1], name)
	relay := m.relays[name]
	require.Zero(m.t, relay.deployTime, "two deploy commands run for %s", name)
	isFailure := relay.defect == "command fails" || relay.defect == "command restores"
	if relay.defect == "command restores" {
		relay.deployTime, relay.nextBuild = time.Now(), Build{relay.build.Version, protocol}
	} else if !isFailure && relay.defect != "does not restart" {
		relay.deployTime, relay.nextBuild = time.Now(), Build{m.deployVersion, protocol}
	}
	return 1, func() error {
		if time.Sleep(startDelay); isFailure {
			return errors.New("exit status 1")
		}
		return nil
	}, nil
}

func (m *modelFleet) FindDeployment(name string, _ int) string {
	if relay := m.relays[name]; relay.defect == "command hangs" || !relay.deployTime.IsZero() && time.Since(relay.deployTime) < startDelay {
		return "process 1"
	}
	return ""
}

func (m *modelFleet) CheckHealth(names []string) error { return m.handleBatch(names) }

// newRollout returns a run with the command's defaults, which deploys version. It forgets the batches and the output of the last run.
func (m *modelFleet) newRollout(version string) *Rollout {
	m.deployVersion, m.batches = version, nil
	m.output.Reset()
	state := &State{}
	require.NoError(m.t, json.Unmarshal(m.savedState, state))
	return &Rollout{
		Options: Options{
			Goal: Goal{Command: []string{"deploy", version}, IsRollback: version == "old"}, Limits: Limits{MaxUnavailablePercent: 25},
			CanaryCount: 1, CanaryDuration: time.Minute, MaxUnhealthyPercent: 1, DeployTimeout: 10 * time.Minute, ReadyTimeout: time.Minute,
		},
		Fleet: m, Operator: m, State: state, Output: &m.output,
		SaveState: func(state *State) (err error) {
			m.savedState, err = json.Marshal(state)
			return err
		},
	}
}

// listNames returns the sorted names of the relays that run version.
func (m *modelFleet) listNames(version string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.relays)), func(name string) bool { return m.relays[name].build.Version != version })
}

// runUntilKilled returns at the kill, after which the run saves and starts nothing. Its deploy commands continue.
func (m *modelFleet) runUntilKilled(killDelay time.Duration) {
	ctx, cancel := context.WithTimeout(m.t.Context(), killDelay)
	defer cancel()
	killed := m.newRollout("new")
	saveState, result := killed.SaveState, make(chan error, 1)
	killed.Output, killed.Options.CanaryDuration = io.Discard, 5*time.Second
	killed.SaveState = func(state *State) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return saveState(state)
	}
	go func() { result <- killed.ReplaceRelays(ctx) }()
	m.t.Cleanup(func() { require.ErrorContains(m.t, <-result, "interrupted") })
	<-ctx.Done()
	synctest.Wait()
}
