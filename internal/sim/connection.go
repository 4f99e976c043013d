package sim

import "time"

// Properties of QUIC as the relay configures it.
const (
	maxPacketBytes = 1200
	// packetOverheadBytes covers the headers of IP, UDP, QUIC and its frames.
	packetOverheadBytes     = 70
	maxAcknowledgementDelay = 25 * time.Millisecond
	// maxDeferredAcknowledgementDelay is how long two current relays let an acknowledgement wait for a packet with data.
	maxDeferredAcknowledgementDelay = 300 * time.Millisecond
	// probeSegmentCount is the number of packets sent when the probe timeout expires.
	probeSegmentCount = 2
	// minDuplicationRoundTrip is the round trip from which a current relay that has seen loss sends control frames and messages twice.
	minDuplicationRoundTrip = 10 * time.Millisecond
)

// segment is one packet's range of a stream.
type segment struct {
	stream, start, end int
	messageIndex       int           // If stream is messageStream.
	sentAt             time.Duration // Of the latest transmission.
	arrivedAt          time.Duration // Of the first copy that the peer processed, or never.
}

// connection is one relay's side of a QUIC connection: streams over a lossy
// path, with acknowledgements, loss detection and a probe timeout as in RFC 9002.
type connection struct {
	process    *process
	path       *path // Towards the peer.
	remote     *connection
	link       coreLink // Nil before the handshake completes and after the close.
	side       int      // In its peering.
	isDialer   bool
	isHeld     bool // It waits for the outcome of a simultaneous dial.
	isV1       bool
	dialNumber int
	attachedAt time.Duration
	// isOutputAllowed is false until the peer's requests have arrived.
	isOutputAllowed bool
	// isCreditPending is set from the end of a blockAnnounce fault until the process, which may be paused, handles that.
	isCreditPending bool
	isClosed        bool
	isRoutine       bool          // It applies to the output that is being written.
	inputWait       time.Duration // Of the latest packet.

	streams               [streamCount]sendStream
	messages              []message
	cancelledMessageCount int
	sentMessageCount      int
	segments              []segment
	firstUnacknowledged   int // Index into segments.
	lastAcknowledgement   time.Duration
	lastSentAt            time.Duration
	probeCount            int
	isProbeTimerSet       bool
	hasSeenLoss           bool

	nextSegmentIndex int // Of the remote side's segments, if none is lost or reordered.
	deferred         deferredAcknowledgement

	calls [messageStream][]sessionCall // The undelivered ones of an externalSession, by stream.

	wireTap
	outputLog *outputLog // Nil without a log.
}

// deferredAcknowledgement waits for the next packet with data.
type deferredAcknowledgement struct {
	isPending, isTimerSet bool
	deadline              time.Duration
	packetSentAt          time.Duration // Of the latest packet that it acknowledges.
}

func (c *connection) handleEvent(event event) {
	switch event.kind {
	case eventHelloReply:
		c.path.peering.dialers[c.side].handleHelloReply(c)
	case eventCommit:
		c.path.peering.dialers[c.side].commitDial(c)
	case eventHoldTimeout:
		c.path.peering.releaseHeld(c)
	case eventPacket, eventAcknowledgement:
		c.inputWait = 0
		c.handleArrival(event)
	case eventAcknowledgementTimeout:
		c.handleAcknowledgementTimeout()
	case eventProbeTimeout:
		c.handleProbeTimeout()
	case eventClose:
		c.closeSilently()
	case eventUnstall:
		c.isCreditPending = false
		c.resumeStreams()
	}
}

func (c *connection) handleArrival(event event) {
	if event.kind == eventPacket {
		c.handlePacket(event.value, event.sentAt)
	} else {
		c.handleAcknowledgement(time.Duration(event.value), event.sentAt)
	}
}

// sendToRemote reports whether the packet will arrive.
func (c *connection) sendToRemote(sent event, payloadBytes int, extraDelay time.Duration) bool {
	delay, isDelivered := c.path.drawDelay(payloadBytes)
	if isDelivered {
		s := c.process.simulation
		sent.target, sent.process, sent.isRoutine = c.remote, c.remote.process, c.isSendingRoutinePacket()
		s.queue.pushEvent(s.now+extraDelay+delay, sent)
	}
	return isDelivered
}

func (c *connection) sendClose() { c.sendToRemote(event{kind: eventClose}, 0, 0) }

// sendRange sends a stream up to end, split at arbitrary bytes.
func (c *connection) sendRange(stream, end int) {
	for sent := &c.streams[stream]; sent.sentOffset < end; {
		byteCount := min(end-sent.sentOffset, maxPacketBytes)
		if c.path.drawBool(c.path.splitProbability[stream]) {
			byteCount = 1 + c.path.IntN(byteCount)
		}
		c.sendSegment(stream, sent.sentOffset, sent.sentOffset+byteCount)
		sent.sentOffset += byteCount
	}
}

func (c *connection) sendSegment(stream, start, end int) {
	c.segments = append(c.segments, segment{stream: stream, start: start, end: end, messageIndex: c.sentMessageCount, arrivedAt: never})
	c.transmitSegment(len(c.segments) - 1)
	if stream != announceStream && c.hasSeenLoss && c.GetMinRoundTrip() >= minDuplicationRoundTrip {
		c.transmitSegment(len(c.segments) - 1)
	}
}

func (c *connection) transmitSegment(index int) {
	if c.deferred.isPending {
		c.sendAcknowledgement(c.deferred.packetSentAt, 0)
	}
	now, sent := c.process.simulation.now, &c.segments[index]
	sent.sentAt, c.lastSentAt = now, now
	if sent.stream == messageStream && sent.messageIndex < c.cancelledMessageCount { // The packet has a reset instead of the data.
		c.messages[sent.messageIndex].missingBytes = -1
	}
	c.process.chargePacket()
	// The timer runs only when it can matter, which saves most events.
	if !c.sendToRemote(event{kind: eventPacket, value: index, sentAt: now}, sent.end-sent.start, 0) || c.remote.process.hasExited {
		c.setProbeTimer()
	}
}

func (c *connection) getProbeTime() time.Duration {
	timeout := 2*c.path.Delay + 3*c.path.Jitter + time.Millisecond + maxAcknowledgementDelay
	if c.streams[announceStream].acknowledgedOffset == c.streams[announceStream].sentOffset && c.probeCount == 0 {
		timeout += maxDeferredAcknowledgementDelay - maxAcknowledgementDelay
	}
	return c.lastSentAt + timeout<<min(c.probeCount, 10)
}

func (c *connection) setProbeTimer() {
	if s := c.process.simulation; !c.isProbeTimerSet {
		c.isProbeTimerSet = true
		s.queue.pushEvent(max(s.now, c.getProbeTime()), event{kind: eventProbeTimeout, target: c, process: c.process})
	}
}

func (c *connection) handleProbeTimeout() {
	c.isProbeTimerSet = false
	if c.isClosed || c.firstUnacknowledged == len(c.segments) {
		return
	}
	if c.process.simulation.now >= c.getProbeTime() {
		c.probeCount++
		for index := range probeSegmentCount {
			c.transmitSegment(min(c.firstUnacknowledged+index, len(c.segments)-1))
		}
	}
	c.setProbeTimer()
}

// handlePacket receives the remote side's segment at index.
func (c *connection) handlePacket(index int, sentAt time.Duration) {
	c.process.chargePacket()
	if c.link == nil && !c.isClosed && !c.isHeld {
		c.path.peering.acceptConnection(c)
	}
	if c.isClosed {
		c.sendClose()
		return
	}
	received := &c.remote.segments[index]
	isNew := received.arrivedAt == never
	if isNew {
		received.arrivedAt = c.process.simulation.now
	}
	if index == c.nextSegmentIndex && received.stream != announceStream && !c.process.isExternal() && !c.remote.process.isExternal() {
		c.deferAcknowledgement(sentAt)
	} else {
		c.sendAcknowledgement(sentAt, c.path.acknowledgementDelay)
	}
	c.nextSegmentIndex = max(c.nextSegmentIndex, index+1)
	if !c.isOutputAllowed {
		c.isOutputAllowed = true
		for stream := range streamCount {
			c.flushStream(stream)
		}
		c.handleWritable()
	}
	switch {
	case !isNew:
	case received.stream == messageStream:
		c.receiveMessageSegment(*received)
	default:
		c.remote.streams[received.stream].receiveSegment(*received)
		c.readStream(received.stream)
	}
}

// sendAcknowledgement acknowledges all packets so far, the latest of which was sent at packetSentAt.
func (c *connection) sendAcknowledgement(packetSentAt, delay time.Duration) {
	c.deferred.isPending = false
	if !c.sendToRemote(event{kind: eventAcknowledgement, value: int(c.process.simulation.now), sentAt: packetSentAt}, 0, delay) {
		c.remote.setProbeTimer()
	}
}

func (c *connection) deferAcknowledgement(packetSentAt time.Duration) {
	if c.deferred.packetSentAt = packetSentAt; !c.deferred.isPending {
		c.deferred.isPending, c.deferred.deadline = true, c.process.simulation.now-c.inputWait+maxDeferredAcknowledgementDelay
		c.setAcknowledgementTimer()
	}
}

func (c *connection) setAcknowledgementTimer() {
	if !c.deferred.isTimerSet {
		c.deferred.isTimerSet = true
		c.process.scheduleEvent(max(c.deferred.deadline-c.process.simulation.now, 0), eventAcknowledgementTimeout, c)
	}
}

func (c *connection) handleAcknowledgementTimeout() {
	switch c.deferred.isTimerSet = false; {
	case c.isClosed || !c.deferred.isPending:
	case c.process.simulation.now < c.deferred.deadline:
		c.setAcknowledgementTimer()
	default:
		c.sendAcknowledgement(c.deferred.packetSentAt, 0)
	}
}

// handleAcknowledgement receives what the peer sent at generatedAt for the packet sent at sentAt.
func (c *connection) handleAcknowledgement(generatedAt, sentAt time.Duration) {
	if c.isClosed {
		return
	}
	c.lastAcknowledgement, c.probeCount = c.process.getLocalTime()-c.inputWait, 0
	previousCredit := c.GetAnnounceCredit()
	for index := c.firstUnacknowledged; index < len(c.segments); index++ {
		switch sent := &c.segments[index]; {
		case sent.arrivedAt > generatedAt:
			if sent.sentAt < sentAt-c.path.Jitter {
				c.hasSeenLoss = true
				c.transmitSegment(index)
			}
		case index == c.firstUnacknowledged:
			c.firstUnacknowledged++
			c.streams[sent.stream].acknowledgedOffset = sent.end
		}
	}
	if previousCredit == 0 && c.GetAnnounceCredit() > 0 {
		c.handleWritable()
	}
}

func (c *connection) closeConnection() {
	if !c.isClosed {
		c.sendClose()
		c.closeSilently()
	}
}

func (c *connection) closeSilently() {
	if c.link != nil && c.prepareCall() {
		c.process.core.removeLink(c.link)
	}
	c.isClosed, c.link = true, nil
	c.path.peering.handleDisconnection(c)
}
