package mediasim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
)

const (
	maxPayloadBytes = 2000
	failureCode     = 42
	logIDStride     = 10_000_000 // Closer IDs are those of one publisher.
)

var payloadBytes [maxPayloadBytes]byte

// writtenLog is the ground truth of one log.
type writtenLog struct {
	media.LogHeader
	publisher          *publisher
	writer             *media.Writer
	objects            []writtenObject // In order.
	startTime, endTime timing.Time
	reason             media.EndReason
	result             media.Result
}

type writtenObject struct {
	position media.Position
	object   *media.Object
	time     timing.Time
}

func (l *writtenLog) findObject(position media.Position) (index int, isFound bool) {
	return slices.BinarySearchFunc(l.objects, position, func(o writtenObject, p media.Position) int { return o.position.Compare(p) })
}

// publisher writes a log for each period of demand. A foreign one stands for an adapter and its source: it starts
// a log that repeats the open group whenever it loses continuity, and takes lost or late groups for unused numbers.
type publisher struct {
	*client
	source        *media.Source
	log           *writtenLog // The newest, or nil.
	next          media.Position
	frameInterval time.Duration
	groupSize     int // The mean number of objects.
	endReason     media.EndReason

	isForeign bool
	hasEnded  bool // It writes no more.
	hasLeft   bool // It has ended the name.
}

func (p *publisher) startPublisher() {
	p.source = p.node.AddSource(media.SourceConfig{Broadcast: track.Broadcast, OnReady: p.wakeProcess})
	p.onConnect, p.consumers = p.announceName, []func(){p.serveDemand}
}

func (p *publisher) announceName(c *connection) {
	w := p.world
	if p.hasLeft {
		for _, previous := range slices.Backward(w.publications) {
			if previous.publisher == p {
				p.source.AddPublication(previous.Publication, c.ends[0].session)
				break
			}
		}
		return
	}
	added := &publication{publisher: p, origin: p.relay, endpoint: c.ends[1], endTime: timing.Infinity}
	added.Publication = media.Publication{ID: w.routing.startPublication(added), Origin: firstRelayID + uint64(p.relay.index)}
	w.addPublication(added)
	c.onClose = func() { w.runAt(c.quietTime, func() { w.endPublications(c) }) }
	if p.isForeign && p.isWriting() {
		p.startLog()
	}
}

func (w *world) addPublication(added *publication) {
	w.traceEvent("%s has publication %v", added.publisher.name, added.Publication)
	w.publications, added.origin.wasOrigin = append(w.publications, added), true
	if added.endpoint.connection == added.publisher.connection {
		added.publisher.wakeProcess()
		added.publisher.source.AddPublication(added.Publication, added.endpoint.remote.session)
	}
}

func (w *world) endPublications(c *connection) {
	for _, p := range w.publications {
		if p.endpoint.connection == c && p.endTime == timing.Infinity {
			p.endTime = w.now
			w.routing.endPublication(p)
		}
	}
}

func (p *publisher) isWriting() bool { return p.log != nil && p.log.reason == 0 && !p.hasExited }

func (p *publisher) isBusy() bool {
	isPending := func(l *writtenLog) bool { return l.publisher == p && l.result == media.ResultPending }
	return !p.hasExited && (!p.hasLeft || slices.ContainsFunc(p.world.logs, isPending))
}

func (p *publisher) serveDemand() {
	w := p.world
	if _, isFound := p.source.TakeDemand(); isFound {
		p.startLog()
	}
	if p.isWriting() && !p.log.writer.HasDemand() {
		p.endLog(media.EndStopped)
	}
	wasBusy := p.isBusy()
	for _, l := range w.logs {
		if l.publisher == p && l.result != l.writer.GetResult() {
			l.result = l.writer.GetResult()
			w.checkWriterResult(l)
		}
	}
	if wasBusy && !p.isBusy() && !w.drawChance(4) {
		p.exitProcess(0, false)
	}
}

func (p *publisher) startLog() {
	w, repeatedCount := p.world, uint64(0)
	if p.isWriting() {
		p.endLog(media.EndStopped)
	}
	if p.isForeign {
		repeatedCount, p.next = p.next.Index, p.next.GetGroupStart()
	} else {
		p.next = p.next.GetNextGroup()
	}
	header := media.LogHeader{ID: media.LogID(len(w.logs)+1) * logIDStride, FirstGroup: p.next.Group}
	header.HasConsecutiveGroups, header.IsUnverified = !p.isForeign, p.isForeign
	header.Properties.IsOrdered = !p.isForeign && w.drawChance(4)
	if !p.isForeign {
		header.ID = p.source.ChooseLogID(track.Name, header, uint64(header.ID))
	}
	l := &writtenLog{LogHeader: header, publisher: p, startTime: w.now, endTime: timing.Infinity}
	p.log, w.logs = l, append(w.logs, l)
	w.traceEvent("%s starts log %d at %v", p.name, l.ID, p.next)
	l.writer = p.source.StartLog(track.Name, media.WriterConfig{Header: header, OnChange: p.wakeProcess})
	for range repeatedCount {
		p.writeObject(0)
	}
	if p.hasEnded { // A later subscriber gets a short track of its own.
		p.writeObject(0)
		p.endLog(p.endReason)
	}
	p.scheduleWrite(l)
}

func (p *publisher) scheduleWrite(l *writtenLog) {
	w := p.world
	w.runAfter(w.drawDuration(2*p.frameInterval), func() {
		if p.log != l || !p.isWriting() {
			return
		}
		p.wakeProcess()
		if p.writeObject(0); w.drawChance(p.groupSize) {
			p.writeRecord(media.MakeEmptyRecord(p.next, p.next.GetNextGroup()), 0)
			if p.isForeign && w.drawChance(4) {
				p.assumeUnusedGroup()
			}
		}
		if p.isForeign && w.drawChance(40) {
			p.startLog()
		}
		p.scheduleWrite(l)
	})
}

// assumeUnusedGroup skips a group number. The group can exist after all, and arrive late or never.
func (p *publisher) assumeUnusedGroup() {
	w, assumed := p.world, media.MakeEmptyRecord(p.next, p.next.GetNextGroup())
	assumed.IsAssumed = true
	if p.writeRecord(assumed, 0); w.drawChance(2) {
		delay := time.Millisecond + w.drawDuration(4*time.Second)
		p.next = assumed.Range.Start
		p.writeObject(delay)
		p.writeObject(delay)
		p.writeRecord(media.MakeEmptyRecord(p.next, assumed.Range.End), delay)
	}
}

func (p *publisher) writeObject(delay time.Duration) {
	object := &media.Object{Payload: payloadBytes[:1+p.world.IntN(maxPayloadBytes)]}
	if p.world.class.dialect != dialectRecords {
		object.Payload = binary.BigEndian.AppendUint16([]byte{byte(slices.Index(p.world.logs, p.log))}, uint16(len(p.log.objects)))
	}
	p.log.objects = append(p.log.objects, writtenObject{p.next, object, p.world.now})
	p.writeRecord(media.MakeObjectRecord(p.next, object), delay)
}

// findLog returns nil for a log that an adapter has written.
func (w *world) findLog(id media.LogID) *writtenLog {
	if index := slices.IndexFunc(w.logs, func(l *writtenLog) bool { return l.ID == id }); index >= 0 {
		return w.logs[index]
	}
	return nil
}

// findOriginal identifies an object by its payload, because an adapter makes a copy.
func (w *world) findOriginal(object *media.Object) (*writtenLog, writtenObject) {
	l := w.logs[object.Payload[0]]
	return l, l.objects[binary.BigEndian.Uint16(object.Payload[1:])]
}

func (p *publisher) writeRecord(record media.Record, delay time.Duration) {
	l := p.log
	write := func() {
		if p.wakeProcess(); l.reason == 0 && !p.hasExited {
			if err := l.writer.WriteRecord(record); err != nil {
				panic(err)
			}
		}
	}
	if p.next = record.Range.End; delay == 0 {
		write()
	} else {
		p.world.runAfter(delay, write)
	}
}

func (p *publisher) endLog(reason media.EndReason) {
	p.world.traceEvent("%s ends log %d at %v with reason %d", p.name, p.log.ID, p.next, reason)
	p.log.reason, p.log.endTime = reason, p.world.now
	p.log.writer.End(reason, failureCode)
}

// finishTrack ends the log now, and the name after leaveDelay.
func (p *publisher) finishTrack(leaveDelay time.Duration) {
	w := p.world
	if p.wakeProcess(); p.isWriting() {
		p.endLog(p.endReason)
	}
	p.hasEnded = true
	leave := func() {
		w.traceEvent("%s leaves", p.name)
		p.wakeProcess()
		p.hasLeft, p.isPinned = true, true
		p.source.Close()
		for _, ended := range w.publications {
			if ended.publisher == p && !ended.endpoint.connection.isClosed {
				w.runAfter(p.path.delay, func() { w.endPublications(ended.endpoint.connection) })
			}
		}
	}
	if leaveDelay == 0 {
		leave()
	} else {
		w.runAfter(leaveDelay, leave)
	}
}
