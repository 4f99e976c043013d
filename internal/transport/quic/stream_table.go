package quic

import "time"

const (
	// MaxStreamCount limits the open incoming streams of each direction. It holds
	// 40,000 broadcasts of 4 tracks, with three open groups in each.
	MaxStreamCount = 1 << 19
	// StreamCreditStep bounds the number of completed incoming streams per MAX_STREAMS frame.
	StreamCreditStep = 256
)

// Direction is the kind of a stream. Its values are those of bit 1 of a stream ID.
type Direction int64

// The kinds of streams.
const (
	Bidirectional Direction = iota
	Unidirectional
	directionCount
)

// streamCounts describes the streams of one direction (RFC 9000, section 4.6).
type streamCounts struct {
	outgoingCount, outgoingLimit int64
	// The incoming streams that have had a frame are those with an index below incomingCount or in laterIncoming.
	incomingCount, incomingLimit int64
	laterIncoming                rangeSet
	completedCount               int64 // Of incoming streams.
	isLimitPending               bool
	unaccepted                   deque[*Stream]
}

// streamTable holds a connection's streams until both of their halves are complete.
type streamTable struct {
	acknowledgedRun sentFrame // It is set only while an ACK frame is handled.
	streams         map[int64]*Stream
	cache           [streamCacheSize]cachedStream
	// localBit is bit 0 of the IDs of the streams that this side opens.
	localBit  int64
	counts    [directionCount]streamCounts
	scheduler scheduler
	// controlQueue holds the streams with pending control frames.
	controlQueue deque[*Stream]
	flow         flowControl
	messages     messageState
	// These are the current Limits.
	maxStreamCount, streamWindow int64
	// endedCount is the outputs that were finished or reset and are not complete. maxStreamCount of them block further streams.
	endedCount int64
	// unacceptedCount is the incoming streams without isAccepted, and fragmentCount the fragments of all streams.
	unacceptedCount, fragmentCount int
}

func (t *streamTable) initializeTable(isDialer bool, limits *Limits) {
	t.streams, t.maxStreamCount, t.streamWindow = map[int64]*Stream{}, limits.StreamCount, limits.StreamWindowBytes
	t.flow.window, t.flow.receiveLimit = limits.ConnectionWindowBytes, limits.ConnectionWindowBytes
	t.flow.maxHeldBytes = maxVarint
	if !isDialer {
		t.localBit = 1
	}
	for direction := range t.counts {
		t.counts[direction].incomingLimit = limits.StreamCount
	}
}

func (t *streamTable) applyParameters(peer *peerParameters) {
	t.flow.sendLimit, t.flow.peerWindow = peer.maxData, peer.maxData
	for direction, limit := range peer.maxStreams {
		t.counts[direction].outgoingLimit = limit
	}
}

func (t *streamTable) closeTable() {
	for _, stream := range t.streams {
		stream.notifyReader()
		stream.notifyWriter()
	}
	*t = streamTable{}
}

func (t *streamTable) isLocal(id int64) bool { return id&1 == t.localBit }

func getDirection(id int64) Direction { return Direction(id >> 1 & 1) }

func (c *Connection) addStream(stream *Stream, id int64) {
	isLocal, isUnidirectional := c.streams.isLocal(id), getDirection(id) == Unidirectional
	stream.connection, stream.id, stream.isAccepted = c, id, isLocal
	stream.input.limit, stream.input.finalSize = c.config.getInitialLimits().StreamWindowBytes, unknownSize
	stream.input.isComplete, stream.output.isComplete = isUnidirectional && isLocal, isUnidirectional && !isLocal
	stream.output.priority = defaultPriority
	switch {
	case isUnidirectional:
		stream.output.limit = c.peer.uniStreamData
	case isLocal:
		stream.output.limit = c.peer.ownStreamData
	default:
		stream.output.limit = c.peer.peerStreamData
	}
	c.streams.streams[id] = stream
}

// CanOpenStream reports whether the peer's stream limit has room, and the peer has acknowledged enough of the earlier streams.
func (c *Connection) CanOpenStream(direction Direction) bool {
	return c.streams.counts[direction].outgoingCount < c.streams.counts[direction].outgoingLimit && c.streams.endedCount < c.streams.maxStreamCount
}

// OpenStream returns ErrStreamLimit or the connection's error if it fails.
func (c *Connection) OpenStream(direction Direction) (*Stream, error) {
	stream := &Stream{}
	if err := c.openStream(stream, direction); err != nil {
		return nil, err
	}
	return stream, nil
}

func (c *Connection) openStream(stream *Stream, direction Direction) error {
	if c.closure.err != nil {
		return c.closure.err
	}
	if !c.CanOpenStream(direction) {
		return ErrStreamLimit
	}
	counts := &c.streams.counts[direction]
	c.addStream(stream, counts.outgoingCount<<2|int64(direction)<<1|c.streams.localBit)
	counts.outgoingCount++
	return nil
}

// CanAcceptStream reports whether AcceptStream would return a stream.
func (c *Connection) CanAcceptStream(direction Direction) bool {
	return c.streams.counts[direction].unaccepted.getLength() > 0
}

// AcceptStream returns the next incoming stream, or nil. After the peer's close, it still returns the unidirectional ones that have preceded that.
func (c *Connection) AcceptStream(direction Direction) *Stream {
	if direction == Unidirectional && c.closure.unaccepted.getLength() > 0 {
		return c.closure.unaccepted.popFront()
	}
	stream := c.InspectStream(direction)
	if stream != nil {
		stream.Accept()
	}
	return stream
}

func (s *Stream) markAccepted() {
	if !s.isAccepted && s.connection.closure.err == nil {
		s.isUnclassified, s.isAccepted = false, true
		s.connection.streams.unacceptedCount--
	}
}

// findStream returns the stream to which a frame applies, or nil if that is complete. An incoming stream opens
// all lower ones of its direction (RFC 9000, section 3.2), but each is allocated and accepted only at its own first frame.
func (c *Connection) findStream(id, frameType int64) (*Stream, error) {
	t, direction, index := &c.streams, getDirection(id), id>>2
	counts, isForOutput := &t.counts[direction], frameType == frameStopSending || frameType == frameMaxStreamData
	switch {
	case direction == Unidirectional && t.isLocal(id) != isForOutput, t.isLocal(id) && index >= counts.outgoingCount:
		return nil, newTransportError(codeStreamState, "frame type %#x is not allowed on stream %d", frameType, id)
	case t.isLocal(id):
		return t.getStream(id), nil
	case index >= counts.incomingLimit:
		return nil, newTransportError(codeStreamLimit, "stream %d exceeds the limit of %d streams", id, counts.incomingLimit)
	}
	if counts.isUnusedIndex(index) {
		c.inputCost += newStreamCost + time.Duration(len(counts.laterIncoming)-counts.laterIncoming.findInterval(index))*elementCost
		counts.addIncomingIndex(index)
		counts.renewCreditIfDue(t.maxStreamCount)
		t.unacceptedCount++
		stream := &Stream{isUnclassified: direction == Unidirectional && t.messages.handleMessage != nil}
		if c.addStream(stream, id); !stream.isUnclassified {
			counts.unaccepted.pushBack(stream)
		}
	}
	return t.getStream(id), nil
}

func (t *streamTable) handleMaxStreams(direction Direction, limit int64) error {
	if limit > maxStreamLimit {
		return newTransportError(codeFrameEncoding, "MAX_STREAMS is %d, expected at most 2^60", limit)
	}
	t.counts[direction].outgoingLimit = max(t.counts[direction].outgoingLimit, limit)
	return nil
}

func (c *streamCounts) isUnusedIndex(index int64) bool {
	return index >= c.incomingCount && index < c.incomingLimit && !c.laterIncoming.containsValue(index)
}

func (c *streamCounts) addIncomingIndex(index int64) {
	c.incomingCount = c.laterIncoming.extendPrefix(c.incomingCount, index, index+1)
}

func (t *streamTable) completeIncomingStream(direction Direction) {
	t.counts[direction].completedCount++
	t.counts[direction].renewCreditIfDue(t.maxStreamCount)
}

// renewCreditIfDue returns credit in steps, which shrink as the peer's remaining credit does.
func (c *streamCounts) renewCreditIfDue(maxStreamCount int64) {
	if c.completedCount+maxStreamCount-c.incomingLimit >= min(StreamCreditStep, max(c.incomingLimit-c.incomingCount, 1)) {
		c.renewCredit(maxStreamCount)
	}
}

func (c *streamCounts) renewCredit(maxStreamCount int64) {
	c.incomingLimit, c.isLimitPending = c.completedCount+maxStreamCount, true
}
