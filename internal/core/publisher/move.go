package publisher

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Only its claim says that a publication continues another, and claims can wait behind any backlog. Ends and expiries cannot.
// The live set, which does not wait, therefore has a mark for each recent move, whose stamps renew the previous publication.

// MoveMark is the ID of the silent member by which a live set says that a publisher has moved a name to its origin. 0 is none.
type MoveMark uint64

const (
	// minMoveMark keeps these marks apart from those of unconfirmed publications, which are lower, and from the publications.
	minMoveMark = minPublicationID / 2
	// moveMarkDuration is how late the claim of a move may be, beyond a lease.
	moveMarkDuration = timing.Retention
)

// IsMoveMark reports whether id, that of a member of a live set, is a MoveMark.
func IsMoveMark(id uint64) bool { return minMoveMark <= id && id < minPublicationID }

// ComputeMoveMark returns the mark of a publication that would continue one of name and run. It is part of the wire protocol.
func ComputeMoveMark(name string, run Run) MoveMark {
	if run == 0 {
		return 0
	}
	digest := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(name), uint64(run.GetPublisher())))
	return minMoveMark | MoveMark(binary.BigEndian.Uint64(digest[:])%minMoveMark)
}

// recentMoves are the local publications that have a mark.
type recentMoves struct {
	movedPublications []*Publication // Oldest first.
	markCounts        map[MoveMark]int
}

// movedEnds are the publications that their clients have ended here after a move. They are silent for as long as that move has its mark.
type movedEnds struct {
	endsByMark map[MoveMark][]movedEnd
	// removedMarks are those of endsByMark that a live set has lost since the last Review.
	removedMarks []MoveMark
	// endedMarks has the mark of each end, oldest first, for the marks that outlast their origins.
	endedMarks []endedMark
}

type movedEnd struct {
	id                uint64
	startedAt, leftAt timing.Time
}

type endedMark struct {
	mark   MoveMark
	leftAt timing.Time
}

// beginMove marks a start that is known to continue a publication. Otherwise a mesh that has just started would mark each of its names.
func (p *Publication) beginMove(mark MoveMark) {
	r := p.session.registry
	p.moveMark, p.movedAt = mark, r.clock.Now
	r.movedPublications = append(r.movedPublications, p)
}

// HandleLatePredecessor marks the publication with id, after the claim of an older one of its run has arrived. If
// another origin has marked name since that start, the publisher has moved on instead, and got a lower ID as a standby.
func (r *Registry) HandleLatePredecessor(id uint64, name string) {
	p := r.publications[id]
	if p == nil || p.moveMark != 0 || r.clock.Now-p.startedAt >= moveMarkDuration {
		return
	}
	if mark := ComputeMoveMark(name, p.run); !r.table.HasMoveMark(mark, p.startedAt) {
		p.beginMove(mark)
		p.queueChange()
	}
}

// getMoveMark returns the mark that the live set has while p is in state.
func (p *Publication) getMoveMark(state tableState) MoveMark {
	if !state.state.IsStamped() || !p.run.Continues(p.run) {
		return 0
	}
	return p.moveMark
}

// replaceMoveMark counts the publications of a mark, since two sessions of one publisher share it.
func (r *Registry) replaceMoveMark(previous, next MoveMark) {
	if previous == next {
		return
	}
	if previous != 0 {
		if r.markCounts[previous]--; r.markCounts[previous] == 0 {
			delete(r.markCounts, previous)
			r.table.SetMoveMark(previous, false)
		}
	}
	if next != 0 {
		if r.markCounts[next]++; r.markCounts[next] == 1 {
			r.table.SetMoveMark(next, true)
		}
	}
}

// expireMoveMarks runs at each tick.
func (r *Registry) expireMoveMarks() {
	for ; len(r.movedPublications) > 0 && r.clock.Now-r.movedPublications[0].movedAt >= moveMarkDuration; r.movedPublications = r.movedPublications[1:] {
		if p := r.movedPublications[0]; p.id != 0 {
			p.moveMark = 0
			p.applyState()
		}
		if len(r.movedPublications) == 1 { // A map never shrinks.
			r.recentMoves = recentMoves{markCounts: map[MoveMark]int{}}
			return
		}
	}
}

// deferMovedEnd reports whether the publisher of id has moved, and then leaves the end to applyMovedEnds.
func (r *Registry) deferMovedEnd(id uint64, startedAt timing.Time) bool {
	mark := r.table.FindMoveMark(id, startedAt)
	if mark == 0 {
		return false
	}
	if r.endsByMark == nil {
		r.endsByMark = map[MoveMark][]movedEnd{}
	}
	r.endsByMark[mark] = append(r.endsByMark[mark], movedEnd{id, startedAt, r.clock.Now})
	r.endedMarks = append(r.endedMarks, endedMark{mark, r.clock.Now})
	return true
}

// HandleRemovedMoveMark records that a live set has lost mark.
func (r *Registry) HandleRemovedMoveMark(mark MoveMark) {
	if r.endsByMark[mark] != nil {
		r.removedMarks = append(r.removedMarks, mark)
	}
}

// applyMovedEnds is part of Review.
func (r *Registry) applyMovedEnds() {
	for ; len(r.endedMarks) > 0 && r.clock.Now-r.endedMarks[0].leftAt >= moveMarkDuration; r.endedMarks = r.endedMarks[1:] {
		r.HandleRemovedMoveMark(r.endedMarks[0].mark)
	}
	for ; len(r.removedMarks) > 0; r.removedMarks = r.removedMarks[1:] {
		mark := r.removedMarks[0]
		ends := r.endsByMark[mark]
		delete(r.endsByMark, mark)
		for _, end := range ends {
			if r.clock.Now-end.leftAt < moveMarkDuration && r.table.HasMoveMark(mark, end.startedAt) {
				r.endsByMark[mark] = append(r.endsByMark[mark], end)
			} else {
				r.table.EndPublication(end.id)
			}
		}
	}
	if len(r.endsByMark) == 0 {
		r.movedEnds = movedEnds{}
	}
}
