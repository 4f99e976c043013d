package routing

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/mutation"
)

// AliasSeparator is the noncharacter U+FDD0. On a v1 link it separates a name from
// the ID of a concurrent publication, so no name may contain it.
const AliasSeparator = "\uFDD0"

// Errors of Publisher.Publish.
var (
	ErrDraining     = errors.New("the relay is draining")
	ErrTableFull    = errors.New("the relay's limit on broadcasts is reached")
	ErrReservedName = errors.New("the name contains the reserved character U+FDD0")
)

// A publication ID is 2^52, plus the milliseconds since 2025 shifted left, plus
// random bits. That is above every relay ID and below 2^53 until the year 2094.
const (
	minPublicationID      = 1 << 52
	maxPublicationID      = 1<<53 - 1
	publicationRandomBits = 11
	publicationEpochMilli = 1735689600000
)

// Publisher is one client session at this relay, with the broadcasts that it publishes.
type Publisher struct {
	table    *Table
	owner    any
	records  []Index
	heardAt  Time
	inputAt  Time
	isSilent bool
	isListed bool // The publisher is in Table.publishers.
}

type ownership struct {
	publisher *Publisher
	position  int // In publisher.records.
}

// OpenPublisher registers a session. owner is returned by Table.Resolve.
func (t *Table) OpenPublisher(owner any) *Publisher {
	return &Publisher{table: t, owner: owner, heardAt: Never, inputAt: Never}
}

// GetBroadcastCount returns the number of broadcasts that the session publishes.
func (p *Publisher) GetBroadcastCount() int { return len(p.records) }

// Publish starts a new publication of name. It replaces one that is live at this relay.
func (p *Publisher) Publish(name []byte) error {
	t := p.table
	switch {
	case t.isDraining:
		return ErrDraining
	case bytes.Contains(name, []byte(AliasSeparator)):
		return ErrReservedName
	}
	if t.now-t.resumedAt > 2*TickInterval {
		// A stall too short to notice may have delayed the announcement.
		p.HandleHeard(max(t.previousTickAt, t.localChain.heardAt))
	} else if len(p.records) == 0 && p.heardAt < t.localChain.heardAt {
		// The announcement may have been buffered during a stall. A ping must confirm it.
		p.isSilent = true
	}
	if !p.isListed {
		p.isListed = true
		t.publishers = append(t.publishers, p)
	}
	return p.replacePublication(name)
}

func (p *Publisher) replacePublication(name []byte) error {
	t := p.table
	first := t.FindName(name)
	previous := t.findLocal(first)
	index := t.Insert(name, t.mintPublicationID(first))
	switch {
	case previous == 0:
	case index != 0 && t.hasStandby(previous):
		// An end could outrun the new claim, and subscribers would see the standby in between.
		// A withdrawal keeps the old publication shown until the new one takes over.
		t.owners[previous].publisher.disownRecord(previous)
		t.loseRoute(previous)
	default:
		t.owners[previous].publisher.endRecord(previous)
	}
	if index == 0 {
		return ErrTableFull
	}
	t.getRecord(index).flags |= flagLocal
	t.owners[index] = ownership{p, len(p.records)}
	p.records = append(p.records, index)
	if !p.isSilent {
		t.setRoute(index, t.localChain)
	}
	return nil
}

// Unpublish ends the session's publication of name, if it has one.
func (p *Publisher) Unpublish(name []byte) {
	t := p.table
	if index := t.findLocal(t.FindName(name)); index != 0 && t.owners[index].publisher == p {
		p.endRecord(index)
	}
}

// Close ends all of the session's publications.
func (p *Publisher) Close() { p.endAll() }

func (p *Publisher) endAll() {
	for len(p.records) > 0 {
		p.endRecord(p.records[len(p.records)-1])
	}
}

// hasStandby reports whether another publication of the name has a route.
func (t *Table) hasStandby(own Index) bool {
	for index, r := range t.iterateSiblings(own) {
		if index != own && r.chain != 0 {
			return !mutation.IsActive(mutation.TakeoverDelay)
		}
	}
	return false
}

func (p *Publisher) endRecord(index Index) {
	p.disownRecord(index)
	p.table.endPublication(index, nil)
}

func (p *Publisher) disownRecord(index Index) {
	t := p.table
	t.getRecord(index).flags &^= flagLocal
	position, last := t.owners[index].position, len(p.records)-1
	p.records[position] = p.records[last]
	t.owners[p.records[position]] = ownership{p, position}
	p.records = p.records[:last]
	delete(t.owners, index)
}

// HandleInput records that input arrived from the session at or after inputAt. That postpones
// its timeout and proves nothing, since the input was sent up to a round trip earlier.
func (p *Publisher) HandleInput(inputAt Time) { p.inputAt = max(p.inputAt, inputAt) }

// HandleHeard records that the session was alive at some time since heardAt.
func (p *Publisher) HandleHeard(heardAt Time) {
	t := p.table
	p.heardAt = max(p.heardAt, min(heardAt, t.now))
	// Proofs that were sent meanwhile will also cover the returning publications.
	if p.isSilent && p.heardAt >= t.localChain.heardAt {
		p.isSilent = false
		for _, index := range p.records {
			t.setRoute(index, t.localChain)
		}
	}
}

func (t *Table) findLocal(first Index) Index {
	for index, r := range t.iterateSiblings(first) {
		if r.flags&flagLocal != 0 {
			return index
		}
	}
	return 0
}

// expirePublishers loses the broadcasts of silent sessions. A short stall of this
// relay, or its lack of CPU time, is not held against them.
func (t *Table) expirePublishers() {
	t.publishers = slices.DeleteFunc(t.publishers, func(p *Publisher) bool {
		p.isListed = len(p.records) > 0
		return !p.isListed
	})
	for _, p := range t.publishers {
		hasTimedOut := t.now-max(p.heardAt, p.inputAt, t.resumedAt, t.lateTickAt) >= publisherTimeout || t.now-p.heardAt >= 2*publisherTimeout
		if hasTimedOut && !p.isSilent && !mutation.IsActive(mutation.PublisherTimeout) {
			p.isSilent = true
			for _, index := range p.records {
				t.loseRoute(index)
			}
		}
	}
}

// refreshLocalProof vouches for the local publications. While a publisher is silent
// the heard time lags, so that the answer to a ping in flight lets it return. If that
// answer took longer than the lag, the heard time waits for the following ones.
func (t *Table) refreshLocalProof() {
	heardAt := t.lastTickAt
	if len(t.owners) == 0 {
		heardAt = t.previousTickAt // It will also cover the next publication.
	}
	for _, p := range t.publishers {
		switch {
		case len(p.records) == 0:
		case p.isSilent && t.now-p.heardAt >= publisherTimeout:
			heardAt = min(heardAt, t.now-2*TickInterval)
		default:
			heardAt = min(heardAt, p.heardAt)
		}
	}
	t.improveProof(t.localChain, t.now, heardAt)
}

// getClockID returns the smallest publication ID that is minted at a time.
func (t *Table) getClockID(at Time) uint64 {
	milliseconds := t.config.WallClockAtZero.UnixMilli() + int64(at/time.Millisecond) - publicationEpochMilli
	const maxMilliseconds = (maxPublicationID-minPublicationID)>>publicationRandomBits - 1<<20
	return minPublicationID + uint64(min(max(milliseconds, 0), maxMilliseconds))<<publicationRandomBits
}

// mintPublicationID returns a new ID, above those of first and its siblings where the range allows.
func (t *Table) mintPublicationID(first Index) uint64 {
	base := t.getClockID(t.now)
	for _, r := range t.iterateSiblings(first) {
		if r.publication < maxPublicationID-1<<publicationRandomBits {
			base = max(base, r.publication+1)
		}
	}
	for {
		if id := base + t.random.Uint64N(1<<publicationRandomBits); t.FindSibling(first, id) == 0 {
			return id
		}
	}
}
