package ietf

import (
	"math"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
)

// maxHeldBytes limits the records of one track that wait for the start of their log.
const maxHeldBytes = 4 << 20

// move is the state of a track whose publisher has come from another origin. Viewers take a log that is
// behind the previous one for a new run, so the log starts once it has reached the group of query.
type move struct {
	query     media.Query // Its ResumeGroup is 0 without a move.
	held      []media.Record
	heldBytes int
	// hasReachedGroup is set once an object of that group, or of a later one, has arrived.
	hasReachedGroup bool
}

func makeMove(demand media.Demand) move {
	if query := (media.Query{Kind: media.QueryCurrent, Log: demand.Log, ResumeGroup: demand.ResumeGroup, ResumeDigest: demand.ResumeDigest}); lite.FollowsMove(query) {
		return move{query: query}
	}
	return move{}
}

func (u *upstream) writeRecord(record media.Record) {
	m := &u.move
	if m.query.IsContradictedBy(&record) {
		u.restartRun()
	}
	m.hasReachedGroup = m.hasReachedGroup || record.Object != nil && record.Range.End.HasReachedGroup(m.query.ResumeGroup)
	if u.writer != nil {
		if err := u.writer.WriteRecord(record); err != nil { // Viewers report the gap.
			u.logProblem("dropped an object", err)
		}
		return
	}
	m.held, m.heldBytes = append(m.held, record), m.heldBytes+record.GetCachedBytes()
	if u.addHeldBytes(record.GetCachedBytes()); m.hasReachedGroup && !u.awaitsFill() || m.heldBytes > maxHeldBytes {
		u.openLog()
	}
}

// writeLeadingGap gives id, that of the first object of g after a move, the same index. Version 0.4 splices logs by index,
// and cannot tell its MoQT viewers whether they lack a lower one. After an assumed gap it reports the rest of the group as lost.
// A closed group gets none: its object would revoke the gap together with the assumed end, and no reader could reach it.
func (u *upstream) writeLeadingGap(g *group, id uint64) {
	if u.move.query.ResumeGroup != 0 && id > 0 && !g.isClosed {
		start := g.next
		g.next.Index = min(id, math.MaxInt32)
		u.writeRecord(media.Record{Kind: media.RecordEmpty, Range: media.Range{Start: start, End: g.next}, Reason: media.EndFailed, IsAssumed: true})
	}
}

// openLog starts the log of an accepted track, unless that has been done.
func (u *upstream) openLog() *media.Writer {
	if u.writer == nil {
		u.writer = u.broadcast.source.StartLog(u.track.Name, media.WriterConfig{
			Header: *u.header, OnChange: u.session.loop.NewTask(u.reviewTrack).Schedule, CanRefetch: u.canRefetch, IsEnding: u.isEnding, Records: u.move.held,
		})
		u.move.held = nil
		u.addHeldBytes(-u.move.heldBytes)
	}
	return u.writer
}

// reviewMove takes a publisher whose groups stay below those before its move for a new run. Without a move, it starts a log that has waited for its fill.
func (u *upstream) reviewMove() {
	if m := &u.move; m.query.ResumeGroup == 0 {
		if u.writer == nil && !u.isClosed && !u.awaitsFill() {
			u.openLog()
		}
	} else if !m.hasReachedGroup && u.isDue(u.startTime+media.MoveTimeout) {
		if u.endGroup > 0 && u.endGroup < m.query.ResumeGroup {
			u.restartRun()
		}
		u.openLog()
	}
}

func (u *upstream) restartRun() {
	u.move.query = media.Query{}
	u.session.config.RestartRun(u.track.Broadcast, u.broadcast.publicationID)
}
