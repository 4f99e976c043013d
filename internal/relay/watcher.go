package relay

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// watchRate limits how many prefixes a session starts to watch per second, after a
// burst of quota.MaxWatchedPrefixes.
const watchRate = 200

// maxCopiedOutputBytes keeps one end for thousands of watchers from occupying a large buffer for each.
const maxCopiedOutputBytes = 1024

// lateOutputBytes is the size of an output at a relay that is scheduled late. quic-go's pacer sends ten
// packets per wake-up, and an end cannot pass the output that is being written.
const lateOutputBytes = 8 << 10

// announceWriter answers one ANNOUNCE_REQUEST of a client. It has a writing
// goroutine only while there is output.
type announceWriter struct {
	client *client
	stream transport.Stream
	leases *leaseReporter // Nil for an ordinary announce stream.

	// The fields below are guarded by Relay.mutex.
	sources         []announceSource
	nextSourceIndex int // Of the source whose starts come first in the next output.
	isWriting       bool
	unsentOutput    []byte      // It precedes all other output.
	lane            watcherLane // laneTable from the beginning of a scan until the output is complete.
}

// announceSource is a granted part of the requested prefix.
type announceSource struct {
	watcher *announce.Watcher
	// suffixPrefix is the watcher's prefix relative to the requested one.
	suffixPrefix string
}

func (c *client) handleAnnounceRequest(stream transport.Stream, request v1.AnnounceRequest) {
	c.serveAnnouncements(stream, request, nil)
}

func (c *client) serveAnnouncements(stream transport.Stream, request v1.AnnounceRequest, leases *leaseReporter) {
	// With nothing granted the stream stays open and empty, as at other relays. Only the Go package is known to handle a refusal.
	prefixes := c.grant.IntersectGet(request.Prefix)
	if len(prefixes) == 0 && leases != nil {
		c.refuseRequest(stream, refusalOutsideGetPrefixes)
		return
	}
	if leases != nil && c.isInvalidName(request.Prefix) {
		c.refuseRequest(stream, refusalInvalidRequestName)
		return
	}
	prefixCount := max(len(prefixes), 1)
	if refusal := c.listenerSession.Acquire(quota.WatchedPrefixes, prefixCount); refusal != nil {
		c.refuseRequest(stream, *refusal)
		return
	}
	wait.Sleep(c.session.Context(), c.watchLimiter.ReserveN(time.Now(), prefixCount).Delay())
	stream.SetPriority(transport.PriorityAnnounce)
	w := &announceWriter{client: c, stream: stream, leases: leases, lane: laneTable}
	if leases != nil {
		c.waitForReportCapacity()
		leases.sendReport = func() { c.relay.runWatcherTask(laneLive, w.sendReportLocked) }
	}
	c.relay.runWatcherTask(laneTable, func() { w.addWatchersLocked(request, prefixes) })
	go func() {
		w.readUntilCancelled()
		c.relay.runWatcherTask(laneTable, w.removeWatchersLocked)
		c.quota.Release(quota.WatchedPrefixes, prefixCount)
		stream.CancelRead(transport.CodeCancelled)
		stream.CancelWrite(transport.CodeCancelled)
	}()
}

func (w *announceWriter) addWatchersLocked(request v1.AnnounceRequest, prefixes []string) {
	r := w.client.relay
	for _, prefix := range prefixes {
		suffixPrefix, _ := v1.CutPrefix(prefix, request.Prefix)
		w.sources = append(w.sources, announceSource{suffixPrefix: suffixPrefix, watcher: r.node.Announcer.AddWatcher(announce.WatcherConfig{
			Prefix: v1.JoinPath(w.client.grant.Root, prefix), ExcludeHop: request.ExcludeHop, RepeatsStarts: w.leases != nil, Wake: w.startWritingLocked,
		})})
	}
	w.startWritingLocked()
}

func (w *announceWriter) removeWatchersLocked() {
	for _, source := range w.sources {
		w.client.relay.node.Announcer.RemoveWatcher(source.watcher)
	}
	w.sources = nil
}

func (w *announceWriter) startWritingLocked() {
	if !w.isWriting {
		w.isWriting = true
		r := w.client.relay
		r.busyWatcherCount++
		select {
		case r.idleAnnounceWorker.jobs <- announceJob{w, w.lane}:
		default:
			go r.runAnnounceWorker(announceJob{w, w.lane})
		}
	}
}

type announceJob struct {
	writer *announceWriter
	lane   watcherLane
}

// idleAnnounceWorker keeps one writing goroutine between outputs, since a new one has to grow its stack.
type idleAnnounceWorker struct {
	exists atomic.Bool
	jobs   chan announceJob // Unbuffered.
}

func (r *Relay) runAnnounceWorker(job announceJob) {
	for idle := &r.idleAnnounceWorker; ; idle.exists.Store(false) {
		if job.writer.writeOutput(job.lane); idle.exists.Swap(true) {
			return
		}
		select {
		case job = <-idle.jobs:
		case <-r.dialContext.Done():
			return
		}
	}
}

func (w *announceWriter) writeOutput(lane watcherLane) {
	// Input that is already readable is handled first, so that one packet carries its results.
	runtime.Gosched()
	r, pacer := w.client.relay, &w.client.tablePacer
	var output []byte
	var pooled *largeBuffer
	var isWriting, wasLarge bool
	takeOutputLocked := func() {
		output, pooled = w.takeOutputLocked()
		isWriting, lane = w.isWriting, w.lane
	}
	for {
		if lane == laneTable && (wasLarge || pacer.largeWriteCount.Load() > 0) {
			pacer.waitForTurn(r.admission.tableTurns)
		}
		r.runWatcherTask(lane, takeOutputLocked)
		if !isWriting {
			return
		}
		if len(output) == 0 {
			runtime.Gosched() // No write lets others take the mutex.
			continue
		}
		if pooled != nil {
			pacer.largeWriteCount.Add(1)
		}
		err := writeWithTimeout(unbufferedStream{w.stream}, output, r.stallTimeout)
		if wasLarge = pooled != nil; wasLarge {
			pacer.largeWriteCount.Add(-1)
			largeBuffers.Put(pooled)
			output, pooled = nil, nil // The next task can wait for long, and no estimate counts the buffer meanwhile.
		}
		if errors.Is(err, errStalled) && w.client.session.Context().Err() == nil {
			w.client.logRefusal("closing a client session", "error", err)
			w.client.closeWithError(err)
		}
		if err != nil {
			r.runWatcherTask(lane, w.removeWatchersLocked)
			w.stream.CancelRead(transport.CodeCancelled)
		}
	}
}

// unbufferedStream lets a watcher know when its ends have left the relay.
type unbufferedStream struct{ transport.SendStream }

func (s unbufferedStream) Write(data []byte) (int, error) {
	if stream, isQUIC := s.SendStream.(interface{ WriteUnbuffered([]byte) (int, error) }); isQUIC {
		return stream.WriteUnbuffered(data)
	}
	return s.SendStream.Write(data)
}

// takeOutputLocked clears isWriting if there is no output. A long output is in pooled, which the caller releases.
func (w *announceWriter) takeOutputLocked() (output []byte, pooled *largeBuffer) {
	if output, w.unsentOutput = w.unsentOutput, nil; output != nil {
		return output, nil
	}
	r := w.client.relay
	pooled = largeBuffers.Get().(*largeBuffer)
	endLimit, limit := maxChunkBytes, maxChunkBytes/2
	if r.node.IsDeadlineNear() && r.node.Announcer.PrefersFaultEnds() {
		// A table keeps its size, because tablePacer counts outputs: smaller ones would let far more watchers begin at once.
		if endLimit = lateOutputBytes; !slices.ContainsFunc(w.sources, func(s announceSource) bool { return s.watcher.IsScanning() }) {
			limit = lateOutputBytes
		}
	}
	output = w.appendMessagesLocked(pooled[:0], endLimit, limit)
	hasQueuedStarts := false
	for _, source := range w.sources {
		if hasQueuedStarts = hasQueuedStarts || source.watcher.HasQueuedStarts(); source.watcher.IsScanning() {
			w.lane = laneTable
		}
	}
	if w.leases != nil && w.sources != nil {
		output = w.leases.convertOutputLocked(output, w.sources, len(output) < limit)
	}
	if len(output) == 0 && !hasQueuedStarts {
		w.isWriting, w.lane = false, laneLive
		r.busyWatcherCount--
	}
	if len(output) > maxCopiedOutputBytes {
		return output, pooled
	}
	defer largeBuffers.Put(pooled)
	return bytes.Clone(output), nil
}

// appendMessagesLocked appends the ends of all sources before any start. The sources take turns with their starts.
func (w *announceWriter) appendMessagesLocked(output []byte, endLimit, startLimit int) []byte {
	firstIndex := w.nextSourceIndex
	appendFromSources := func(appendMessages messageAppender, limit int) {
		for offset := 0; offset < len(w.sources) && len(output) < limit; offset++ {
			index := (firstIndex + offset) % len(w.sources)
			output, w.nextSourceIndex = w.sources[index].appendOutput(output, limit-len(output), appendMessages), index+1
		}
	}
	appendFromSources((*announce.Watcher).AppendEnds, endLimit)
	appendFromSources((*announce.Watcher).AppendStarts, startLimit)
	return output
}

type messageAppender func(watcher *announce.Watcher, output []byte, limit int) []byte

func (s announceSource) appendOutput(output []byte, limit int, appendMessages messageAppender) []byte {
	if s.suffixPrefix == "" {
		return appendMessages(s.watcher, output, limit)
	}
	buffer := largeBuffers.Get().(*largeBuffer)
	defer largeBuffers.Put(buffer)
	var message v1.Announce
	var suffix []byte
	for encoded := appendMessages(s.watcher, buffer[:0], limit); len(encoded) > 0; {
		encoded = encoded[parseWatcherOutput(encoded, &message):]
		suffix = v1.AppendJoinedPath(suffix[:0], s.suffixPrefix, message.Suffix)
		output = v1.AppendAnnounce(output, message.Active, suffix, message.Hops)
	}
	return output
}

// parseWatcherOutput decodes the first message of output.
func parseWatcherOutput(output []byte, message *v1.Announce) (byteCount int) {
	byteCount, err := v1.ParseAnnounce(output, message)
	if byteCount == 0 {
		panic("a watcher's output is not an ANNOUNCE: " + err.Error())
	}
	return byteCount
}
