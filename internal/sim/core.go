package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// core is the protocol state of one process: that of this tree, or that of a release.
type core interface {
	// Advance sets the local time. It precedes every other call.
	Advance(now time.Duration)
	// Run does one round of work, and returns the local time at which the next is due.
	Run() time.Duration
	// RequestRun calls process.requestRun if the calls since the last Run have left work.
	RequestRun()

	addLink(transport *connection) coreLink
	removeLink(removed coreLink)
	openPublisher(owner *publisher) corePublisher
	addWatcher(wake func()) coreWatcher
	removeWatcher(removed coreWatcher)
	getDrainer() coreDrainer
	countLocalPublications() int

	// inspectName returns the publications of name.
	inspectName(name []byte) []publicationState
	// findRoutes and findResidue return an error that describes any route, and any state at all, that remains.
	findRoutes() error
	findResidue() error
}

// publisherTable is the part of a core that version 0.3 lacks.
type publisherTable interface {
	findOwner(id uint64) any
	hasPublication(id uint64) bool
	countRecords() int
}

// getPublisherTable reports false for version 0.3, an external relay and a border.
func (p *process) getPublisherTable() (publisherTable, bool) {
	_, isBorder := p.core.(*borderCore)
	table, hasTable := p.core.(publisherTable)
	return table, hasTable && !isBorder
}

// requireZeroCounts returns an error that shows statistics unless all counts are 0.
func requireZeroCounts(statistics any, counts ...int) error {
	if slices.Max(counts) > 0 {
		return fmt.Errorf("%+v", statistics)
	}
	return nil
}

// coreLink is a core's state of one session.
type coreLink interface {
	HandleControlReadable()
	HandleAnnounceReadable()
	HandleWritable()
	HandleMessage(data []byte)
	IsSuspended() bool
	NeedsRedial() bool
	WinsSimultaneousDial(isDialer bool) bool
	getSentMessageCount() uint64
}

// coreDrainer has the steps of a drain.
type coreDrainer interface {
	Drain()
	LeaveTrees()
	HandOverRoutes()
	HasWithdrawn() bool
}

type corePublisher interface {
	Publish(name []byte) error
	// handlePingAnswer takes the local times at which the ping was sent and its answer arrived.
	handlePingAnswer(sentAt, arrivedAt time.Duration)
	Close()
}

type coreWatcher interface {
	AppendOutput(output []byte, limit int) []byte
}

// publicationState is what one relay knows of one publication.
type publicationState struct {
	id                            uint64
	isLocal, isAnnounced, isEnded bool
	heardAt                       time.Duration // On the relay's clock.
	claims                        []claimState  // Only the accepted ones.
	details                       string        // For the log.
}

type claimState struct {
	peerID     uint64
	hops       []uint64 // Origin first.
	isSelected bool
}

// findAnnounced returns the publication that subscribers see, or the zero value.
func findAnnounced(states []publicationState) publicationState {
	for _, state := range states {
		if state.isAnnounced {
			return state
		}
	}
	return publicationState{}
}

// getRoute returns the chain of the selected claim, which is empty at the origin.
func (p publicationState) getRoute() (hops []uint64, isRouted bool) {
	for _, claim := range p.claims {
		if claim.isSelected {
			return claim.hops, true
		}
	}
	return nil, p.isLocal
}

// coreConfig holds the parameters that both builds take.
type coreConfig struct {
	process         *process
	seed            uint64
	wallClockAtZero time.Time
}

// coreConstructors has trace.OldBuild only under the build tag "release".
var coreConstructors = map[trace.Build]func(config coreConfig) core{trace.NewBuild: newCurrentCore}

func isReleaseAvailable() bool { return coreConstructors[trace.OldBuild] != nil }
