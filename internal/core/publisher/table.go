package publisher

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Table is what a Registry needs of the routing table. An ID is that of one of this relay's publications.
type Table interface {
	// AppendRecords appends the publications of name at all origins, and those that have ended within timing.Retention.
	AppendRecords(records []Record, name []byte) []Record
	// HasID includes the publications that have ended within timing.Retention, and the live sets of other processes of this relay.
	HasID(id uint64) bool
	// GetName returns a string that is valid until the next tick.
	GetName(id uint64) string
	// StartPublication is followed by SetState, unless it returns an error.
	StartPublication(name []byte, id uint64, run Run) error
	// SetState says which stamps apply to a publication, and whether peers get its claim.
	SetState(id uint64, state lease.State, isClaimed bool)
	// SetUnconfirmed says whether stamps only renew the publication's lease, and pass no gate at any relay.
	SetUnconfirmed(id uint64, isUnconfirmed bool)
	// SetMoveMark adds mark to the live set, or removes it.
	SetMoveMark(mark MoveMark, isPresent bool)
	// HasMoveMark reports whether a live set with a lease has gained mark after startedAt. An earlier one belongs to a predecessor.
	HasMoveMark(mark MoveMark, startedAt timing.Time) bool
	// FindMoveMark returns the mark of the publication's name and run if HasMoveMark holds for it and the publication may stay silent instead of ending. Otherwise it returns 0.
	FindMoveMark(id uint64, startedAt timing.Time) MoveMark
	EndPublication(id uint64)
	// EndPublications visits the siblings of each name once, however many of ids it has.
	EndPublications(ids []uint64)
	// SendStamp declares that each publication's client was heard at heardAt or later, less the lag of its state.
	SendStamp(heardAt timing.Time)
	// IsStampAwaited reports whether a relay has asked for stamps between the ticks.
	IsStampAwaited() bool
	// IsSynchronizing reports whether the relay waits for a table from its peers.
	IsSynchronizing() bool
	// FindMaxDelay returns the one-way delay from the most distant relay.
	FindMaxDelay() time.Duration
}

// Record is what the table knows of one publication of a name.
type Record struct {
	ID  uint64
	Run Run
	// Gate is when subscribers here last lost the name, or timing.Never if they have not seen this publication.
	Gate                                                        timing.Time
	IsLocal, IsAnnounced, IsEnded, HasRoute, IsLeased, IsSilent bool
	// ArrivedAt orders the records of a name, with a resolution of timing.Resolution.
	ArrivedAt timing.Time
	// IsSuperseded is set if the publisher has lost that session, and has since ended the name in another.
	IsSuperseded bool
}
