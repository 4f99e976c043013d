package forward

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// A reader waits with a buffer of its own, which grows once. It borrows a large one while the stream has a backlog.
const (
	firstReadBytes  = 256
	packetReadBytes = 1536
	largeReadBytes  = 32 << 10
	// maxLargeReadCount bounds the memory of the readers that have stalled with a large buffer.
	maxLargeReadCount = 256
)

var largeReadBuffers = struct {
	sync.Mutex
	free      [][]byte
	usedCount int
}{}

// borrowReadBuffer returns nil if maxLargeReadCount buffers are in use.
func borrowReadBuffer() (buffer []byte) {
	pool := &largeReadBuffers
	pool.Lock()
	defer pool.Unlock()
	if pool.usedCount == maxLargeReadCount {
		return nil
	}
	if pool.usedCount++; len(pool.free) == 0 {
		return make([]byte, largeReadBytes)
	}
	buffer, pool.free = pool.free[len(pool.free)-1], pool.free[:len(pool.free)-1]
	return buffer
}

// returnReadBuffer ignores a buffer that was not borrowed.
func returnReadBuffer(buffer []byte) {
	if pool := &largeReadBuffers; len(buffer) == largeReadBytes {
		pool.Lock()
		defer pool.Unlock()
		pool.usedCount--
		pool.free = append(pool.free, buffer)
	}
}

// groupReader is a group stream that is being read.
type groupReader struct {
	upstream *upstream
	stream   transport.ReceiveStream
	sequence uint64
	group    *group // Nil until the subscription is accepted.
}

// cancelReadersLocked interrupts the reads of the selected streams.
func (t *track) cancelReadersLocked(isSelected func(*groupReader) bool) {
	for _, reader := range t.readers {
		if stream := reader.stream; isSelected(reader) {
			t.broadcast.forwarder.executor.submitTask(func() { stream.CancelRead(transport.CodeCancelled) })
		}
	}
}

// receiveGroup copies a group stream into the track.
func (u *upstream) receiveGroup(stream transport.ReceiveStream, sequence uint64) {
	t, reader := u.track, &groupReader{upstream: u, stream: stream, sequence: sequence}
	b := t.broadcast
	b.mutex.Lock()
	defer b.mutex.Unlock()
	u.streamCount++
	u.arrivals.recordArrival(sequence)
	defer t.reviewEndLocked()
	if len(t.readers) >= 2*maxTrackGroupCount || !b.forwarder.mayAddStream(len(t.readers)) {
		if g := t.cache.findGroup(sequence); g == nil || g.state == groupOpen {
			u.hasRefusedGroup = true
			t.recordLossLocked(groupRange{sequence, sequence + 1})
		}
		return
	}
	t.readers = append(t.readers, reader)
	b.forwarder.countStreams(len(t.readers)-1, len(t.readers))
	if !u.isAcceptedLocked() { // A group can overtake the SUBSCRIBE_OK that identifies its publication.
		b.mutex.Unlock()
		select {
		case <-u.accepted:
		case <-u.ctx.Done():
		}
		b.mutex.Lock()
	}
	if u.session.config.ExternalLink != nil && u.isAcceptedLocked() {
		b.mutex.Unlock()
		u.confirmGroup()
		b.mutex.Lock()
	}
	if reader.group = u.beginGroupLocked(sequence); reader.group != nil {
		b.mutex.Unlock()
		err := u.readFrames(stream, reader.group)
		b.mutex.Lock()
		u.endGroupLocked(reader.group, err)
	}
	t.readers = deleteUnordered(t.readers, slices.Index(t.readers, reader))
	b.forwarder.countStreams(len(t.readers)+1, len(t.readers))
}

// beginGroupLocked returns nil if the group is not needed.
func (u *upstream) beginGroupLocked(sequence uint64) *group {
	t := u.track
	if u.ctx.Err() != nil {
		return nil
	}
	g := t.openGroupLocked(sequence)
	t.restoreDeferredStartLocked()
	if g == nil && sequence+1 < u.startGroup && time.Since(t.cache.lastWriteTime) > cacheDuration {
		// The group is neither requested nor recent. A relay that lags sends one too, but
		// a publisher starts again only after its origin has waited for cacheDuration.
		t.closeTrackLocked(errRenumbered)
	}
	if g == nil && sequence+1 >= u.startGroup && sequence >= u.knownEndSequence {
		t.recordLossLocked(groupRange{sequence, sequence + 1})
	}
	if g == nil || g.state == groupAbandoned {
		return nil
	}
	return g
}

// readFrames returns io.EOF if the stream ends on a frame boundary, and nil if g needs no more data.
func (u *upstream) readFrames(stream io.Reader, g *group) error {
	f := u.track.broadcast.forwarder
	defer f.enforceCacheLimit() // For a group without frames.
	scanner := frameScanner{frameCount: &f.receivedFrameCount}
	ownBuffer := make([]byte, firstReadBytes)
	if u.hasLargeReads.Load() {
		ownBuffer = make([]byte, packetReadBytes)
	}
	buffer := ownBuffer
	defer func() { returnReadBuffer(buffer) }()
	isCounted := false
	defer u.countPartialFrame(&isCounted, false)
	for offset, keptBytes := u.getStartOffset(g), 0; ; {
		readBytes, readErr := stream.Read(buffer[keptBytes:])
		input := buffer[:keptBytes+readBytes]
		batch, consumedBytes, err := scanner.scanBatch(input)
		if err != nil {
			return err
		}
		if len(batch) > 0 && !u.storeBatch(g, offset, batch, &scanner) {
			return nil
		}
		offset += len(batch)
		u.countPartialFrame(&isCounted, scanner.remainingBytes > 0)
		if errors.Is(readErr, io.EOF) && (scanner.remainingBytes > 0 || consumedBytes < len(input)) {
			return &transport.Error{Code: transport.CodeDecodingFailed}
		} else if readErr != nil {
			return readErr
		}
		previous := buffer
		switch {
		case len(input) < len(buffer):
			buffer = ownBuffer
		case len(buffer) == firstReadBytes:
			u.hasLargeReads.Store(true)
			ownBuffer = make([]byte, packetReadBytes)
			buffer = ownBuffer
		case len(buffer) == packetReadBytes:
			if borrowed := borrowReadBuffer(); borrowed != nil {
				buffer = borrowed
			}
		}
		if keptBytes = copy(buffer, input[consumedBytes:]); len(buffer) != len(previous) {
			returnReadBuffer(previous)
		}
	}
}

func (u *upstream) storeBatch(g *group, offset int, batch []byte, scanner *frameScanner) (needsMore bool) {
	t := u.track
	t.broadcast.mutex.Lock()
	needsMore = u.storeBatchLocked(g, offset, batch, scanner)
	t.broadcast.mutex.Unlock()
	t.broadcast.forwarder.enforceCacheLimit()
	return needsMore
}

func (u *upstream) storeBatchLocked(g *group, offset int, batch []byte, scanner *frameScanner) (needsMore bool) {
	t := u.track
	if t.isFinished || g.state == groupAbandoned {
		return false
	}
	if err := t.writeGroupLocked(g, offset, batch, scanner.hasFrameEnd); err != nil {
		t.closeTrackLocked(err)
		return false
	}
	if u.readBytes += len(batch); scanner.lastFrameIndex >= 0 {
		g.lastFrameOffset = max(g.lastFrameOffset, offset+scanner.lastFrameIndex)
	}
	if offset+len(batch) >= g.endOffset {
		g.hasPartialFrame = scanner.remainingBytes > 0
	}
	if g.lastFrameOffset > 0 {
		u.requestNewestFirstLocked()
	}
	if subscription := t.key.subscription; subscription != nil && subscription.queueGroupLocked(g) {
		subscription.startDeliveryLocked()
	}
	if t.previous != nil && offset+len(batch) >= g.endOffset && g.sequence+1 >= t.cache.getNewestOption() {
		t.handleNewestDataLocked(u)
	}
	return true
}

// endGroupLocked leaves g open after a failure of the route, for the next upstream to continue.
func (u *upstream) endGroupLocked(g *group, err error) {
	t := u.track
	abandonGroup := func() {
		if u == t.current && !t.isFinished && g.state == groupOpen {
			if getResetCode(err) == transport.CodeReaderTooSlow && !u.isReported {
				t.recordLossLocked(g.getRange())
			}
			t.abandonGroupLocked(g, getResetCode(err))
		}
	}
	switch {
	case err == nil || t.isFinished || IsRouteFailure(err) && !errors.Is(err, io.EOF):
	case errors.Is(err, io.EOF):
		g.completeGroupLocked()
	case u.session.mayBeTransient(err):
		t.broadcast.runAfter(teardownDelay, abandonGroup) // If the route has failed, the subscription ends too.
	default:
		abandonGroup()
	}
}
