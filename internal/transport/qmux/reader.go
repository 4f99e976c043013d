package qmux

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"github.com/coder/websocket"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func (s *Session) runReader() {
	defer close(s.done)
	for {
		if err := s.readMessage(); err != nil {
			s.abortSession(err)
			return
		}
		// The socket of a fast sender is always readable, and the reader would use its whole time slice.
		runtime.Gosched()
	}
}

// readMessage handles one message. An error means that the WebSocket must close.
func (s *Session) readMessage() error {
	messageType, reader, err := s.conn.Reader(context.Background())
	if closeFrame, isClose := errors.AsType[websocket.CloseError](err); isClose { // A browser tab was closed, for example.
		return &transport.Error{Code: transport.CodeCancelled, Reason: closeFrame.Reason, IsSession: true, IsRemote: true}
	}
	if err != nil {
		return fmt.Errorf("qmux: %w", err)
	}
	buffer := messagePool.Get().(*messageBuffer)
	defer messagePool.Put(buffer)
	byteCount := 0
	for err == nil { // The library's read limit fails before buffer is full.
		var readCount int
		readCount, err = reader.Read(buffer[byteCount:])
		byteCount += readCount
	}
	if err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a truncated message.
		return fmt.Errorf("qmux: %w", err)
	}
	if s.config.BeforeMessage != nil {
		s.config.BeforeMessage(s.ctx, byteCount)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordArrivalLocked()
	err = errors.New("text message, expected binary")
	if messageType == websocket.MessageBinary {
		err = s.handleMessageLocked(buffer[:byteCount])
	}
	if remoteClose, isRemoteClose := errors.AsType[*transport.Error](err); isRemoteClose {
		return remoteClose
	}
	if err != nil {
		s.closeWithCodeLocked(transport.CodeProtocolViolation, "qmux: "+err.Error())
	}
	s.queueKeepAliveLocked()
	return nil
}

// handleMessageLocked returns a *transport.Error for a close frame, and another error for a protocol violation.
func (s *Session) handleMessageLocked(message []byte) error {
	for len(message) > 0 {
		incoming, rest, err := parseFrame(message)
		switch {
		case err != nil:
		case incoming.frameType == typeApplicationClose || incoming.frameType == typeTransportClose:
			err = incoming.getError()
		case s.closeErr == nil:
			err = s.handleFrameLocked(incoming)
		}
		if err != nil {
			return err
		}
		message = rest
	}
	return nil
}

func (s *Session) handleFrameLocked(incoming frame) error {
	if (incoming.frameType == typeParameters) != (s.remoteParameters == nil) {
		return errors.New("transport parameters must be the first frame, and sent once")
	}
	switch incoming.frameType {
	case typeParameters:
		remote, err := parseParameters(incoming.data)
		s.remoteParameters, s.sendLimit = &remote, remote.maxData
		s.bidi.raiseOpenLimitLocked(remote.maxStreamsBidi)
		s.uni.raiseOpenLimitLocked(remote.maxStreamsUni)
		return err
	case typeStream, typeResetStream, typeStopSending, typeMaxStreamData:
		return s.handleStreamFrameLocked(incoming)
	case typeMaxData:
		s.applyMaxDataLocked(incoming.value)
	case typeMaxStreamsBidi:
		s.bidi.raiseOpenLimitLocked(incoming.value)
	case typeMaxStreamsUni:
		s.uni.raiseOpenLimitLocked(incoming.value)
	case typePingResponse:
		s.handlePingResponseLocked()
	case typePingRequest:
		s.queueFrameLocked(frame{frameType: typePingResponse, value: incoming.value})
	}
	return nil
}

func (space *streamSpace) raiseOpenLimitLocked(limit uint64) {
	space.openLimit = max(space.openLimit, limit)
	space.openCondition.Broadcast()
}

func (s *Session) handleStreamFrameLocked(incoming frame) error {
	isFromSender := incoming.frameType == typeStream || incoming.frameType == typeResetStream
	if incoming.streamID&streamIDUniBit != 0 && s.isLocal(incoming.streamID) == isFromSender {
		return fmt.Errorf("frame type %#x has the wrong direction for stream %d", uint64(incoming.frameType), incoming.streamID)
	}
	st, err := s.resolveStreamLocked(incoming.streamID)
	if incoming.frameType == typeStopSending {
		s.recordStopSendingLocked(st)
	}
	switch {
	case err != nil:
		return err
	case st == nil || isFromSender && st.hasFinalSize:
		// Implementations repeat a FIN with a reset. Late data still uses connection credit.
		return s.discardBytesLocked(uint64(len(incoming.data)))
	case incoming.frameType == typeStream:
		return st.handleDataLocked(incoming)
	case incoming.frameType == typeResetStream:
		return st.handleResetLocked(incoming)
	case incoming.frameType == typeStopSending:
		st.finishWritingLocked(incoming.getError(), frame{frameType: typeResetStream, code: incoming.code})
	default:
		st.sendLimit = max(st.sendLimit, incoming.value)
		st.updateScheduleLocked()
	}
	return nil
}

// resolveStreamLocked returns a stream, or nil if it is complete. As in QUIC, a
// new stream of the remote side also opens all lower-numbered ones of its kind.
func (s *Session) resolveStreamLocked(streamID uint64) (*stream, error) {
	space, index := s.getSpace(streamID), streamID>>2
	switch {
	case s.isLocal(streamID) && index >= space.openedCount:
		return nil, fmt.Errorf("stream %d has not been opened", streamID)
	case s.isLocal(streamID):
	case index >= space.incomingCredit.limit:
		return nil, fmt.Errorf("stream %d exceeds the limit of %d streams", streamID, space.incomingCredit.limit)
	case index >= space.acceptedCount && s.streams[streamID] == nil:
		s.addStreamLocked(streamID)
		space.incomingCount = max(space.incomingCount, index+1)
		space.acceptCondition.Broadcast()
	}
	return s.streams[streamID], nil
}

// handleDataLocked ignores the frame's offset, which is optional on an ordered transport.
func (st *stream) handleDataLocked(incoming frame) error {
	byteCount := uint64(len(incoming.data))
	if err := st.chargeBytesLocked(byteCount); err != nil {
		return err
	}
	st.session.measurement.DataPacketCount++
	st.hasFinalSize = incoming.isFin
	if st.isReadDone {
		st.session.releaseBytesLocked(byteCount)
		st.removeIfCompleteLocked()
		return nil
	}
	st.buffer.Write(incoming.data)
	if incoming.isFin {
		st.readErr = io.EOF
	}
	st.reportChangeLocked()
	return nil
}

func (st *stream) handleResetLocked(incoming frame) error {
	unsentBytes := max(incoming.value, st.receivedBytes) - st.receivedBytes
	if err := st.chargeBytesLocked(unsentBytes); err != nil {
		return err
	}
	st.session.releaseBytesLocked(unsentBytes)
	st.hasFinalSize = true
	st.discardInputLocked(incoming.getError())
	st.removeIfCompleteLocked()
	return nil
}

func (st *stream) chargeBytesLocked(byteCount uint64) error {
	if st.receivedBytes += byteCount; st.receivedBytes > st.receiveCredit.limit {
		return fmt.Errorf("stream %d has %d bytes, the flow control limit is %d", st.id, st.receivedBytes, st.receiveCredit.limit)
	}
	return st.session.chargeBytesLocked(byteCount)
}

func (s *Session) chargeBytesLocked(byteCount uint64) error {
	if s.receivedBytes += byteCount; s.receivedBytes > s.receiveCredit.limit {
		return fmt.Errorf("the session has %d bytes, the flow control limit is %d", s.receivedBytes, s.receiveCredit.limit)
	}
	return nil
}

func (s *Session) discardBytesLocked(byteCount uint64) error {
	if err := s.chargeBytesLocked(byteCount); err != nil {
		return err
	}
	s.releaseBytesLocked(byteCount)
	return nil
}

func (s *Session) releaseBytesLocked(byteCount uint64) {
	if s.receiveCredit.releaseUnits(byteCount) {
		s.queueFrameLocked(frame{frameType: typeMaxData, value: s.receiveCredit.limit})
	}
}
