package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/link"
)

// This file is the application's side of a connection: it implements link.Transport.

// Indexes of a connection's streams.
const (
	announceStream = iota
	controlStream
	// messageStream numbers the bytes of all messages, each of which is delivered on its own.
	messageStream
	streamCount
)

// sendStream is what has been written to a stream, and the peer's progress in it.
type sendStream struct {
	data               []byte // From consumedOffset to writtenOffset.
	writtenOffset      int
	sentOffset         int
	receivedOffset     int // The peer has all bytes before it.
	readableOffset     int // It lags behind receivedOffset during a stall.
	consumedOffset     int
	acknowledgedOffset int
	reorderedSegments  []segment // Received beyond receivedOffset.
}

// message is a range of messageStream.
type message struct {
	data              []byte
	end, missingBytes int
}

func (s *sendStream) receiveSegment(received segment) {
	if received.start > s.receivedOffset {
		s.reorderedSegments = append(s.reorderedSegments, received)
		return
	}
	s.receivedOffset = max(s.receivedOffset, received.end)
	for {
		index := slices.IndexFunc(s.reorderedSegments, func(next segment) bool { return next.start == s.receivedOffset })
		if index < 0 {
			return
		}
		s.receivedOffset = s.reorderedSegments[index].end
		s.reorderedSegments = slices.Delete(s.reorderedSegments, index, index+1)
	}
}

// readStream tells the link of the bytes that have arrived in order.
func (c *connection) readStream(stream int) {
	source := &c.remote.streams[stream]
	if c.link == nil || source.readableOffset == source.receivedOffset {
		return
	}
	if c.remote.path.isStalled[stream] {
		c.remote.path.recordStall(stream)
		return
	}
	source.readableOffset = source.receivedOffset
	switch {
	case !c.prepareCall():
	case stream == announceStream:
		c.link.HandleAnnounceReadable()
	default:
		c.link.HandleControlReadable()
	}
}

// receiveMessageSegment delivers the message of received once it is whole.
func (c *connection) receiveMessageSegment(received segment) {
	sent := &c.remote.messages[received.messageIndex]
	if sent.missingBytes -= received.end - received.start; sent.missingBytes == 0 && c.prepareCall() {
		data := sent.data
		sent.data = nil
		c.process.chargeInput(messageStream, len(data))
		c.link.HandleMessage(data)
		clear(data)
	}
}

// resumeStreams tells the link of all input and credit that it may have missed.
func (c *connection) resumeStreams() {
	c.readStream(announceStream)
	c.readStream(controlStream)
	c.handleWritable()
}

func (c *connection) handleWritable() {
	if c.prepareCall() {
		c.link.HandleWritable()
	}
}

// prepareCall advances the clock, which can close the link, and reports whether the link is still open.
func (c *connection) prepareCall() bool {
	c.process.advanceClock()
	c.process.requestRun()
	return c.link != nil
}

func (c *connection) peekStream(stream int) []byte {
	source := &c.remote.streams[stream]
	return slices.Clip(source.data[:source.readableOffset-source.consumedOffset])
}

// discardStream overwrites the bytes, as the reuse of a read buffer does.
func (c *connection) discardStream(stream, byteCount int) {
	clear(c.peekStream(stream)[:byteCount])
	source := &c.remote.streams[stream]
	if source.consumedOffset += byteCount; byteCount == len(source.data) {
		source.data = source.data[:0]
	} else {
		source.data = source.data[byteCount:]
	}
	c.process.chargeInput(stream, byteCount)
}

func (c *connection) writeStream(stream int, data []byte) {
	if len(data) == 0 {
		return
	}
	c.process.simulation.checkOutput(c, stream, data)
	c.process.chargeOutput(len(data))
	written := &c.streams[stream]
	if written.writtenOffset += len(data); stream == messageStream {
		c.messages = append(c.messages, message{slices.Clone(data), written.writtenOffset, len(data)})
	} else {
		written.data = append(written.data, data...)
	}
	if c.isOutputAllowed || stream == controlStream && c.isDialer {
		c.flushStream(stream)
	}
}

// flushStream sends what has been written to a stream.
func (c *connection) flushStream(stream int) {
	if stream != messageStream {
		c.sendRange(stream, c.streams[stream].writtenOffset)
		return
	}
	for ; c.sentMessageCount < len(c.messages); c.sentMessageCount++ {
		c.sendRange(stream, c.messages[c.sentMessageCount].end)
	}
}

func (c *connection) PeekControl() []byte          { return c.peekStream(controlStream) }
func (c *connection) PeekAnnounce() []byte         { return c.peekStream(announceStream) }
func (c *connection) DiscardControl(byteCount int) { c.discardStream(controlStream, byteCount) }
func (c *connection) SendControl(data []byte)      { c.writeStream(controlStream, data) }
func (c *connection) SendAnnounce(data []byte)     { c.writeStream(announceStream, data) }
func (c *connection) SendMessage(data []byte)      { c.writeStream(messageStream, data) }

func (c *connection) CancelMessages() { c.cancelledMessageCount = len(c.messages) }

func (c *connection) DiscardAnnounce(byteCount int) {
	c.discardStream(announceStream, byteCount)
	c.process.hasNewClaims = c.process.hasNewClaims || byteCount > 0
}

func (c *connection) GetReceivedAnnounceBytes() uint64 {
	return uint64(c.remote.streams[announceStream].readableOffset)
}

func (c *connection) GetAnnounceCredit() int {
	announce := &c.streams[announceStream]
	if !c.isOutputAllowed || c.path.isBlocked && announce.readableOffset < announce.writtenOffset {
		return 0
	}
	return max(0, c.path.getWindowBytes()-(announce.writtenOffset-announce.acknowledgedOffset))
}

func (c *connection) GetLastAcknowledgement() time.Duration { return c.lastAcknowledgement }
func (c *connection) GetMinRoundTrip() time.Duration        { return c.path.Delay + c.remote.path.Delay }

// Close is called by a core that has removed the link.
func (c *connection) Close(err error) {
	s, peering := c.process.simulation, c.path.peering
	if s.options.Log != nil {
		s.logLine(c.process.name, "link", "%s is closed: %v", c.remote.process.name, err)
	}
	switch {
	case errors.Is(err, link.ErrTimedOut), errors.Is(err, link.ErrStalled) && (c.path.isBlocked || c.isCreditPending):
		// The next session works until a stall withholds data from it too.
		peering.paths[0].isWithholding, peering.paths[1].isWithholding = [2]bool{}, [2]bool{}
		s.recordLinkCondition(peering)
	default:
		s.reportViolation(KindProtocol, "%s rejects the input from %s: %v", c.process.name, c.remote.process.name, err)
	}
	c.link = nil
	c.closeConnection()
}
