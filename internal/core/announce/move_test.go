package announce_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	movingHopID   = 77
	moveLinkDelay = 50 * time.Millisecond
)

// moveFixture is a ring of four relays with a watcher each. The publisher first has started "live" at relay 0.
type moveFixture struct {
	*nodetest.Mesh
	t        *testing.T
	isV1     bool
	first    *nodetest.Publisher
	watchers []*nodetest.Watcher
	events   [][]string
}

func runMove(t *testing.T, test func(f *moveFixture)) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		f := &moveFixture{Mesh: nodetest.NewMesh(t, 4), t: t, isV1: isV1, events: make([][]string, 4)}
		for index, r := range f.Relays {
			f.AddLink(index, (index+1)%4, isV1).SetDelay(moveLinkDelay)
			f.watchers = append(f.watchers, r.AddWatcher(""))
		}
		f.AdvanceTime(timing.Lease)
		f.first = f.publishAt(0, "alice", movingHopID)
		f.requireEvents(timing.Lease, "+live")
		test(f)
	})
}

func (f *moveFixture) publishAt(relayIndex int, credential string, hopID uint64) *nodetest.Publisher {
	p := f.Relays[relayIndex].AddAuthenticatedPublisher(credential, hopID)
	p.Publish("live")
	return p
}

// stopOrigin closes the links of relay 0, whose watcher is not replaced.
func (f *moveFixture) stopOrigin() {
	origin := f.Relays[0]
	origin.GetEndpoint(f.Relays[1]).Disconnect()
	origin.GetEndpoint(f.Relays[3]).Disconnect()
	f.watchers[0] = nil
}

// moveInDrain returns the session of the publisher at relay 2, while relay 0 drains and still hears its first one.
func (f *moveFixture) moveInDrain() *nodetest.Publisher {
	moved := f.publishAt(2, "alice", movingHopID)
	f.Relays[0].Table.HandOverRoutes()
	f.requireEvents(2 * time.Second)
	return moved
}

func (f *moveFixture) restartOrigin(downtime time.Duration) {
	f.stopOrigin()
	f.requireEvents(downtime)
	f.Relays[0].Restart()
	f.AddLink(0, 1, f.isV1).SetDelay(moveLinkDelay)
	f.AddLink(0, 3, f.isV1).SetDelay(moveLinkDelay)
}

// requireEvents runs for duration, in which each watcher must get exactly expected.
func (f *moveFixture) requireEvents(duration time.Duration, expected ...string) {
	f.t.Helper()
	clear(f.events)
	for range duration / nodetest.Step {
		f.AdvanceTime(nodetest.Step)
		for index, w := range f.watchers {
			if w != nil {
				f.events[index] = append(f.events[index], w.ReadEvents()...)
			}
		}
	}
	for index, w := range f.watchers {
		if w != nil {
			require.Equal(f.t, expected, f.events[index], "relay %d", index)
		}
	}
}

func (f *moveFixture) requireOrigin(relayIndex int) {
	f.t.Helper()
	for index, r := range f.Relays {
		require.Equal(f.t, f.Relays[relayIndex].ID, r.FindAnnounced("live").GetOriginID(), "relay %d", index)
	}
}

func TestMoveInGoodOrderIsNoRestart(t *testing.T) {
	for _, next := range []int{0, 2} {
		runMove(t, func(f *moveFixture) {
			moved := f.publishAt(next, "alice", movingHopID)
			f.requireEvents(time.Second)
			f.requireOrigin(next)
			f.first.Session.Close()
			f.requireEvents(2 * timing.Retention)
			moved.Unpublish("live")
			f.requireEvents(timing.Tick, "-live")
		})
	}
}

func TestReturnWithinTheLeaseAfterACrashIsNoRestart(t *testing.T) {
	for _, next := range []int{0, 2} {
		runMove(t, func(f *moveFixture) {
			f.restartOrigin(timing.Tick)
			f.requireEvents(3 * time.Second)
			f.publishAt(next, "alice", movingHopID)
			f.requireEvents(2 * timing.Retention)
			f.requireOrigin(next)
		})
	}
}

func TestOtherPublisherCannotContinueABroadcast(t *testing.T) {
	for credential, hopID := range map[string]uint64{"bob": movingHopID, "": movingHopID, "alice": movingHopID + 1} {
		runMove(t, func(f *moveFixture) {
			f.publishAt(2, credential, hopID)
			f.requireEvents(timing.Lease, "-live", "+live")
		})
	}
}

func TestEndedNameDoesNotContinueUnderTheSameHopID(t *testing.T) {
	runMove(t, func(f *moveFixture) {
		f.first.Session.Unpublish([]byte("live"))
		f.first.Publish("live")
		f.requireEvents(timing.Lease, "-live", "+live")
		f.publishAt(2, "alice", movingHopID)
		f.requireEvents(timing.Lease)
	})
}

func TestRunWhoseGroupsStartAgainIsOneRestart(t *testing.T) {
	runMove(t, func(f *moveFixture) {
		f.first.IsSilent = true
		f.publishAt(2, "alice", movingHopID)
		f.requireEvents(timing.Tick)
		f.Relays[2].Table.Publishers.RestartRun(f.Relays[2].FindAnnounced("live").ID)
		f.requireEvents(2*timing.Lease, "-live", "+live")
	})
}

func TestDepartureJustAfterAMoveEndsTheBroadcastOnce(t *testing.T) {
	for _, delay := range []time.Duration{0, moveLinkDelay, time.Second} {
		runMove(t, func(f *moveFixture) {
			moved := f.publishAt(2, "alice", movingHopID)
			f.requireEvents(delay)
			moved.Unpublish("live")
			f.first.Unpublish("live")
			f.requireEvents(timing.Tick, "-live")
			f.requireEvents(timing.Retention)
		})
	}
}

func TestCrashedOriginDoesNotDelayTheEndOfAMovedBroadcast(t *testing.T) {
	runMove(t, func(f *moveFixture) {
		f.restartOrigin(0)
		moved := f.publishAt(2, "alice", movingHopID)
		f.requireEvents(time.Second)
		moved.Unpublish("live")
		f.requireEvents(timing.Tick, "-live")
	})
}

// A start that was in transit to the previous relay arrives after its repetition at the next one.
func TestStartThatReachesThePreviousRelayLastIsNoRestart(t *testing.T) {
	runMove(t, func(f *moveFixture) {
		previous := f.publishAt(2, "alice", movingHopID)
		f.requireEvents(3 * time.Second)
		previous.Session.Close()
		f.requireEvents(timing.Retention)
		f.requireOrigin(0)
	})
}

func TestStandbyThatReturnsToARestartedRelayStaysAStandby(t *testing.T) {
	runMove(t, func(f *moveFixture) {
		f.publishAt(2, "bob", 1)
		f.requireEvents(timing.Lease, "-live", "+live")
		f.restartOrigin(time.Second)
		f.publishAt(0, "alice", movingHopID)
		f.requireEvents(2 * timing.Retention)
		f.requireOrigin(2)
	})
}

func TestMovesKeepTheRanksOfWinnerAndStandby(t *testing.T) {
	runMove(t, func(f *moveFixture) {
		standby, winner := f.first, f.publishAt(1, "bob", 1)
		f.requireEvents(timing.Lease, "-live", "+live")
		for moveCount := range 40 {
			previous := standby
			if moveCount%20 == 19 {
				previous, winner = winner, f.publishAt(1, "bob", 1)
			} else {
				standby = f.publishAt(2+moveCount%2, "alice", movingHopID)
			}
			f.requireEvents(time.Second)
			previous.Session.Close()
		}
		f.requireOrigin(1)
	})
}

// Relay 0 knows neither rank after its restart. Its neighbors do.
func TestStandbyThatSharesARestartedRelayWithTheWinnerStaysAStandby(t *testing.T) {
	for _, standbyDelay := range []time.Duration{-3 * time.Second, -time.Second, -nodetest.Step, 0, nodetest.Step, time.Second} {
		runMove(t, func(f *moveFixture) {
			f.publishAt(0, "bob", 1)
			f.requireEvents(timing.Lease, "-live", "+live")
			winnerRun := f.Relays[0].FindAnnounced("live").GetRun()
			f.restartOrigin(timing.Tick)
			if standbyDelay < 0 {
				f.publishAt(0, "alice", movingHopID)
				f.requireEvents(-standbyDelay)
			}
			f.publishAt(0, "bob", 1)
			if standbyDelay >= 0 {
				f.requireEvents(standbyDelay)
				f.publishAt(0, "alice", movingHopID)
			}
			f.requireEvents(2 * timing.Retention)
			for index, r := range f.Relays {
				require.True(f.t, r.FindAnnounced("live").GetRun().Continues(winnerRun), "relay %d, standbyDelay %v", index, standbyDelay)
			}
		})
	}
}

func TestStandbyThatReturnsWithoutTheWinnerStartsAtTheEndOfItsLease(t *testing.T) {
	runMove(t, func(f *moveFixture) {
		f.publishAt(0, "bob", 1)
		f.requireEvents(timing.Lease, "-live", "+live")
		f.restartOrigin(timing.Tick)
		f.publishAt(0, "alice", movingHopID)
		f.requireEvents(timing.Lease - 4*timing.Tick)
		f.requireEvents(2*time.Second, "-live", "+live")
		f.requireEvents(timing.Retention)
	})
}

// The publisher keeps its previous session after the move, so that origin hears it until it exits.
func TestExitedOriginDoesNotDelayTheEndOfAMovedBroadcast(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runMove(t, func(f *moveFixture) {
			origin := f.Relays[0]
			origin.Table.LeaveTrees()
			moved := f.publishAt(2, "alice", movingHopID)
			f.requireEvents(time.Second)
			origin.Table.HandOverRoutes()
			f.requireEvents(time.Second)
			if isRestarted {
				f.restartOrigin(timing.Tick)
			} else {
				f.stopOrigin()
			}
			f.requireEvents(3 * timing.Tick)
			moved.Unpublish("live")
			f.requireEvents(timing.Tick, "-live")
		})
	}
}

// The relays have continued the broadcast at the draining origin before they learn of its exit.
func TestOriginThatExitsAtTheEndOfAMovedBroadcastDoesNotDelayIt(t *testing.T) {
	for _, exitDelay := range []time.Duration{0, moveLinkDelay, 2 * moveLinkDelay} {
		runMove(t, func(f *moveFixture) {
			f.moveInDrain().Unpublish("live")
			f.requireEvents(exitDelay)
			f.stopOrigin()
			f.requireEvents(4*timing.Tick, "-live")
			f.requireEvents(timing.Lease)
		})
	}
}

func TestPublisherThatHasAbandonedAMoveKeepsItsLeaseAfterTheExitOfItsOrigin(t *testing.T) {
	runMove(t, func(f *moveFixture) {
		f.moveInDrain().Session.Close()
		f.requireEvents(time.Second)
		f.stopOrigin()
		f.requireEvents(2 * time.Second)
		f.publishAt(1, "alice", movingHopID)
		f.requireEvents(timing.Lease)
	})
}

func TestDrainingOriginContinuesABroadcastWhoseMoveIsAbandoned(t *testing.T) {
	runMove(t, func(f *moveFixture) {
		f.moveInDrain().Session.Close()
		f.requireEvents(timing.Lease)
	})
}
