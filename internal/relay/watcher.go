package relay

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// watchRate limits how many prefixes a session starts to watch per second, after a
// burst of quota.MaxWatchedPrefixes.
const watchRate = 200

// minLargeOutputBytes is the size from which an output counts for the memory of its session.
const minLargeOutputBytes = 1024

// announceWriter answers one ANNOUNCE_REQUEST of a client. It takes more output from the core only once the
// previous one has left the relay, so a slow subscriber gets only the latest state. Relay.mutex guards it.
type announceWriter struct {
	messageReader
	writable loopEvent
	client   *client
	watchRequest
	prefixCount int // Its part of the quota that getResource names.

	sources         []*announce.Watcher // One for each granted part of the requested prefix.
	nextSourceIndex int                 // Of the source whose starts come first in the next output.
	// isWriting is set while the writer is in its loop's outputSchedule, or has pendingBytes.
	isWriting bool
	// pendingBytes is the size of the last output until that has left the relay.
	pendingBytes int
	heldBytes    int // Its part of quota.Session.GetHeldBytes.
	// isScanning is set from the beginning of a scan until the output is complete.
	isScanning bool
	hasFIN     bool // Only with outlastsFIN.
}

// watchRequest is a request for announcements in any version. Its prefix is relative to the session's root.
type watchRequest struct {
	v1.AnnounceRequest
	leases *leaseReporter // Nil for an ordinary announce stream.
	codec  watchCodec     // Nil for moq-lite-04.
	// appendHops is that of announce.WatcherConfig, for a request without leases.
	appendHops func([]uint64, *claims.Publication) []uint64
	// outlastsFIN keeps the watch until the client resets or stops the stream.
	outlastsFIN bool
}

func (r *watchRequest) getResource() quota.Resource {
	if r.leases != nil && r.leases.omitsNames {
		return quota.IDStreamPrefixes
	}
	return quota.WatchedPrefixes
}

// watchCodec is the encoding of one announce stream. Its methods are called with Relay.mutex held.
type watchCodec interface {
	// newEncoder is called for each granted part of the prefix. suffixPrefix is that part relative to the requested one.
	newEncoder(suffixPrefix string) announce.Encoder
	// finishOutput may add to each output, which can be empty. isScanning says that more of the initial table follows.
	finishOutput(output []byte, isScanning bool) []byte
	// handleInput consumes what follows the request. An error ends the watch.
	handleInput(data []byte) (consumedBytes int, err error)
}

// serveAnnouncements takes over stream, unless it returns the code of a refusal.
func (c *client) serveAnnouncements(stream transport.Stream, request watchRequest) (code transport.ErrorCode, isAdmitted bool) {
	leases := request.leases
	// With nothing granted the stream stays open and empty, as at other relays. Only the Go package is known to handle a refusal.
	prefixes := c.grant.IntersectGet(request.Prefix)
	if c.recordWatch(request.Prefix, len(prefixes) > 0); len(prefixes) == 0 && leases != nil {
		return c.recordRequestRefusal(refusalOutsideGetPrefixes), false
	}
	if leases != nil && c.isInvalidName(request.Prefix) {
		return c.recordRequestRefusal(refusalInvalidRequestName), false
	}
	prefixCount := max(len(prefixes), 1)
	if refusal := c.listenerSession.Acquire(request.getResource(), prefixCount); refusal != nil {
		return c.recordRequestRefusal(*refusal), false
	}
	wait.Sleep(c.session.Context(), c.watchLimiter.ReserveN(time.Now(), prefixCount).Delay())
	stream.SetPriority(transport.PriorityAnnounce)
	if leases != nil {
		c.waitForReportCapacity()
	}
	c.callOnLoop(func() {
		w := &announceWriter{client: c, watchRequest: request, prefixCount: prefixCount}
		w.startWriterLocked(stream, prefixes)
	})
	return 0, true
}

func (w *announceWriter) startWriterLocked(stream transport.ReceiveStream, prefixes []string) {
	w.writable.owner, w.writable.runLocked, w.isScanning = w.client, w.handleWritableLocked, true
	w.startInputLocked(w.client, stream, w)
	w.addWatchersLocked(prefixes)
}

// handleBytesLocked implements inputHandler. Only a leased stream has input before the opener's FIN or reset.
func (w *announceWriter) handleBytesLocked(data []byte, _ bool) (consumedBytes int, err error) {
	if w.codec != nil {
		if len(data) > 0 {
			w.startWritingLocked() // The codec may answer.
		}
		return w.codec.handleInput(data)
	} else if w.leases == nil && len(data) > 0 {
		return 0, v1.ErrMalformed
	}
	return w.handleClockReadingsLocked(data), nil
}

func (w *announceWriter) handleEndLocked(err error) {
	if w.hasFIN = w.outlastsFIN && errors.Is(err, io.EOF); w.hasFIN {
		w.hasEnded, w.isPaused = false, true // Only a failure of the output can end the watch now.
		return
	}
	if w.removeWatchersLocked(w.sources); w.leases != nil {
		w.client.removeLeasedStreamLocked(w)
	}
	w.client.quota.Release(w.getResource(), w.prefixCount)
	w.chargeMemoryLocked()
	w.stream.CancelRead(transport.CodeCancelled)
	w.stream.CancelWrite(transport.CodeCancelled)
	w.handleWritableLocked()
}

func (w *announceWriter) addWatchersLocked(prefixes []string) {
	r := w.client.relay
	appendHops := w.appendHops
	var handleMove func(previousOriginID uint64, next *claims.Publication)
	if w.leases != nil {
		handleMove = w.leases.addMoveLocked
		appendHops = func(hops []uint64, p *claims.Publication) []uint64 {
			return w.leases.appendHopsLocked(hops, p, w.sources)
		}
	}
	for _, prefix := range prefixes {
		suffixPrefix, _ := v1.CutPrefix(prefix, w.Prefix)
		var encoder announce.Encoder = announce.V1Encoder{SuffixPrefix: suffixPrefix}
		if w.codec != nil {
			encoder = w.codec.newEncoder(suffixPrefix)
		}
		watcher := r.node.Announcer.AddWatcher(announce.WatcherConfig{
			Prefix: v1.JoinPath(w.client.grant.Root, prefix), ExcludeHop: w.ExcludeHop, Encoder: encoder,
			RepeatsStarts: w.leases != nil, HandleMove: handleMove, AppendHops: appendHops, Wake: w.startWritingLocked,
		})
		w.sources, w.client.watchers = append(w.sources, watcher), append(w.client.watchers, watcher)
	}
	w.startWritingLocked()
}

func (w *announceWriter) removeWatchersLocked(removed []*announce.Watcher) {
	for _, source := range slices.Clone(removed) {
		isRemoved := func(other *announce.Watcher) bool { return other == source }
		w.client.relay.node.Announcer.RemoveWatcher(source)
		w.client.watchers, w.sources = slices.DeleteFunc(w.client.watchers, isRemoved), slices.DeleteFunc(w.sources, isRemoved)
	}
	if len(w.sources) == 0 {
		w.sources = nil
	}
}

// setWritingLocked requires a change of isWriting.
func (w *announceWriter) setWritingLocked(isWriting bool) {
	change := -1
	if w.isWriting = isWriting; isWriting {
		change = 1
	}
	w.client.busyWatcherCount += change
	w.client.relay.busyWatcherCount += change
}

func (w *announceWriter) startWritingLocked() {
	if l := w.client.loop; !w.isWriting {
		w.setWritingLocked(true)
		l.addWriter(w)
		l.wake()
	}
}

// NotifyWritable implements transport.StreamObserver.
func (w *announceWriter) NotifyWritable() { w.writable.raiseEvent() }

func (w *announceWriter) handleWritableLocked() {
	if w.hasFIN {
		if err := w.stream.QueueOutput(nil, false); err != nil {
			w.endInputLocked(err)
		}
	}
	if w.pendingBytes == 0 {
		return
	}
	if w.pendingBytes >= minLargeOutputBytes {
		w.client.listenerSession.LargeWriteCount.Add(-1)
	}
	w.pendingBytes = 0
	delete(w.client.relay.pendingOutputs, w)
	w.client.loop.addWriter(w)
}

// writeOutputLocked is one turn in the outputSchedule.
func (w *announceWriter) writeOutputLocked() (byteCount int) {
	l := w.client.loop
	l.buffer = w.takeOutputLocked(l.buffer[:0], l.getTurnBytes(w))
	switch w.chargeMemoryLocked(); {
	case len(l.buffer) > 0:
		w.sendOutputLocked(l.buffer)
	case slices.ContainsFunc(w.sources, (*announce.Watcher).HasQueuedStarts):
		l.addWriter(w)
	default:
		w.setWritingLocked(false)
		w.isScanning = false
	}
	return len(l.buffer)
}

// chargeMemoryLocked tells the session's account what its watchers hold beyond their fixed size.
func (w *announceWriter) chargeMemoryLocked() {
	heldBytes := 0
	for _, source := range w.sources {
		heldBytes += source.CountHeldBytes()
	}
	if heldBytes != w.heldBytes {
		w.client.quota.AddHeldBytes(heldBytes - w.heldBytes)
		w.heldBytes = heldBytes
	}
}

// sendOutputLocked is followed by handleWritableLocked.
func (w *announceWriter) sendOutputLocked(output []byte) {
	c := w.client
	if w.pendingBytes = len(output); len(output) >= minLargeOutputBytes {
		c.listenerSession.LargeWriteCount.Add(1)
		c.loop.hasLargeBlockingWrite = c.loop.hasLargeBlockingWrite || c.conn == nil && w.isScanning
	}
	c.relay.pendingOutputs[w] = c.relay.node.Table.GetTime()
	if err := w.stream.QueueOutput(output, true); err != nil {
		w.endInputLocked(err)
	}
}

// takeOutputLocked may use the capacity of buffer, which is empty.
func (w *announceWriter) takeOutputLocked(buffer []byte, limit int) []byte {
	isScanning := slices.ContainsFunc(w.sources, (*announce.Watcher).IsScanning)
	output := w.appendMessagesLocked(buffer, 2*limit, limit)
	if w.isScanning = w.isScanning || isScanning; w.leases != nil && w.sources != nil {
		output = w.leases.addReportsLocked(output, w.sources, len(output) < limit && !w.hasUnreadEndsLocked())
	} else if w.codec != nil && !w.hasEnded {
		output = w.codec.finishOutput(output, slices.ContainsFunc(w.sources, (*announce.Watcher).IsScanning))
	}
	return output
}

// appendMessagesLocked appends the ends of all sources before any start. The sources take turns with their starts.
func (w *announceWriter) appendMessagesLocked(output []byte, endLimit, startLimit int) []byte {
	firstIndex := w.nextSourceIndex
	appendFromSources := func(appendMessages func(*announce.Watcher, []byte, int) []byte, limit int) {
		for offset := 0; offset < len(w.sources) && len(output) < limit; offset++ {
			index := (firstIndex + offset) % len(w.sources)
			output, w.nextSourceIndex = appendMessages(w.sources[index], output, limit-len(output)), index+1
		}
	}
	if appendFromSources((*announce.Watcher).AppendEnds, endLimit); !w.hasUnreadEndsLocked() {
		appendFromSources((*announce.Watcher).AppendStarts, startLimit)
	}
	return output
}

func (w *announceWriter) hasUnreadEndsLocked() bool {
	return slices.ContainsFunc(w.sources, (*announce.Watcher).HasUnreadEnds)
}

// parseWatcherOutput decodes the first message of output.
func parseWatcherOutput(output []byte, message *v1.Announce) (byteCount int) {
	byteCount, err := v1.ParseAnnounce(output, message)
	if byteCount == 0 {
		panic("a watcher's output is not an ANNOUNCE: " + err.Error())
	}
	return byteCount
}
