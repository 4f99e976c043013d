package qmux

import (
	"bytes"
	"cmp"
	"container/list"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// maxRetainedBufferBytes is the receive buffer capacity that a drained stream keeps.
const maxRetainedBufferBytes = 512

var errWriteAfterClose = errors.New("qmux: write on a closed stream")

// stream is a stream of either kind. The session's mutex guards all fields.
type stream struct {
	session   *Session
	id        uint64
	condition sync.Cond
	observer  transport.StreamObserver // Nil before ObserveControlStream.

	unsentData           []byte // The rest of the argument of the Write in progress, or of those of QueueOutput.
	isWriting, isTracked bool
	sentBytes, sendLimit uint64
	priority             transport.Priority
	readyElement         *list.Element // Non-nil while in session.readyStreams[priority].
	writeErr             error         // Non-nil once the sending half is finished.
	writeDeadline        time.Time

	buffer        bytes.Buffer
	receivedBytes uint64
	receiveCredit receiveCredit
	hasFinalSize  bool  // No more data can arrive.
	readErr       error // What Read returns once buffer is empty.
	isReadDone    bool  // The application has seen readErr or cancelled.
	readDeadline  time.Time
}

func (s *Session) addStreamLocked(streamID uint64) *stream {
	added := &stream{session: s, id: streamID, priority: transport.PriorityDefault, receiveCredit: newReceiveCredit(s.config.StreamWindowBytes)}
	added.condition.L = &s.mutex
	switch isUni, isLocal := streamID&streamIDUniBit != 0, s.isLocal(streamID); {
	case isUni && isLocal:
		added.sendLimit, added.hasFinalSize, added.isReadDone = s.remoteParameters.maxStreamDataUni, true, true
	case isUni:
		added.writeErr = errWriteAfterClose
	case isLocal:
		added.sendLimit = s.remoteParameters.maxStreamDataBidiRemote
	default:
		added.sendLimit = s.remoteParameters.maxStreamDataBidiLocal
	}
	s.streams[streamID] = added
	return added
}

// removeIfCompleteLocked forgets a stream whose halves are both finished, and
// lets the remote side open another in its stead.
func (st *stream) removeIfCompleteLocked() {
	s := st.session
	// The remote side may never learn of a stream on which nothing was sent, and then sends no final size.
	isUnused := s.isLocal(st.id) && st.sentBytes == 0
	if st.writeErr == nil || !st.isReadDone || !st.hasFinalSize && !isUnused || s.streams[st.id] == nil {
		return
	}
	space := s.getSpace(st.id)
	if !s.isLocal(st.id) && st.id>>2 >= space.acceptedCount { // acceptStream calls it again.
		return
	}
	delete(s.streams, st.id)
	if !s.isLocal(st.id) && space.incomingCredit.releaseUnits(1) {
		s.queueFrameLocked(frame{frameType: space.maxStreamsType, value: space.incomingCredit.limit})
	}
}

// waitForChangeLocked waits for one change of the stream, or fails if the session has ended or deadline has passed.
func (st *stream) waitForChangeLocked(deadline time.Time) error {
	if err := st.checkDeadlineLocked(deadline); err != nil {
		return err
	}
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() { broadcastWithLock(&st.condition) }).Stop()
	}
	st.condition.Wait()
	return nil
}

func (st *stream) checkDeadlineLocked(deadline time.Time) error {
	if st.session.closeErr == nil && !deadline.IsZero() && !time.Now().Before(deadline) {
		return os.ErrDeadlineExceeded
	}
	return st.session.closeErr
}

func (st *stream) Write(data []byte) (int, error) {
	st.session.mutex.Lock()
	defer st.session.mutex.Unlock()
	if err := st.waitUntilWritableLocked(); err != nil {
		return 0, err
	}
	st.isWriting, st.unsentData = true, data
	st.updateScheduleLocked()
	var err error
	for len(st.unsentData) > 0 && err == nil {
		if err = st.writeErr; err == nil {
			err = st.waitForChangeLocked(st.writeDeadline)
		}
	}
	byteCount := len(data) - len(st.unsentData)
	st.isWriting, st.unsentData = false, nil
	st.updateScheduleLocked()
	st.condition.Broadcast()
	return byteCount, err
}

func (st *stream) waitUntilWritableLocked() error {
	for st.isWriting {
		if err := st.waitForChangeLocked(st.writeDeadline); err != nil {
			return err
		}
	}
	return cmp.Or(st.writeErr, st.checkDeadlineLocked(st.writeDeadline))
}

// updateScheduleLocked moves the stream to the back of its ready list if it can send, and otherwise out of it.
func (st *stream) updateScheduleLocked() {
	st.unscheduleStreamLocked()
	if len(st.unsentData) > 0 && st.writeErr == nil && st.sentBytes < st.sendLimit {
		st.readyElement = st.session.readyStreams[st.priority].PushBack(st)
		st.session.startWriterLocked()
	}
}

func (st *stream) unscheduleStreamLocked() {
	if st.readyElement != nil {
		st.session.readyStreams[st.priority].Remove(st.readyElement)
		st.readyElement = nil
	}
}

func (st *stream) Close() error {
	st.session.mutex.Lock()
	defer st.session.mutex.Unlock()
	for st.isWriting {
		st.condition.Wait()
	}
	if errors.Is(st.writeErr, errWriteAfterClose) {
		return nil
	}
	err := cmp.Or(st.writeErr, st.session.closeErr)
	st.finishWritingLocked(errWriteAfterClose, frame{frameType: typeStream, isFin: true})
	return err
}

func (st *stream) CancelWrite(code transport.ErrorCode) {
	st.session.mutex.Lock()
	defer st.session.mutex.Unlock()
	st.finishWritingLocked(&transport.Error{Code: code}, frame{frameType: typeResetStream, code: st.convertCode(code)})
}

func (st *stream) convertCode(code transport.ErrorCode) uint64 {
	return uint64(transport.ConvertStreamCode(st.session.GetProtocol(), code))
}

// finishWritingLocked sends last, a FIN or a reset, unless one has been sent.
func (st *stream) finishWritingLocked(cause error, last frame) {
	if st.writeErr != nil {
		return
	}
	st.writeErr = cause
	st.unscheduleStreamLocked()
	last.streamID, last.value = st.id, st.sentBytes
	st.session.queueFrameLocked(last)
	st.reportChangeLocked()
	st.removeIfCompleteLocked()
}

func (st *stream) SetPriority(priority transport.Priority) {
	st.session.mutex.Lock()
	defer st.session.mutex.Unlock()
	st.unscheduleStreamLocked()
	st.priority = min(max(priority, 0), priorityCount-1)
	st.updateScheduleLocked()
}

func (st *stream) SetWriteDeadline(deadline time.Time) error {
	return st.setDeadline(&st.writeDeadline, deadline)
}

func (st *stream) SetReadDeadline(deadline time.Time) error {
	return st.setDeadline(&st.readDeadline, deadline)
}

func (st *stream) setDeadline(field *time.Time, deadline time.Time) error {
	st.session.mutex.Lock()
	defer st.session.mutex.Unlock()
	*field = deadline
	st.condition.Broadcast()
	return nil
}

func (st *stream) Read(buffer []byte) (int, error) {
	st.session.mutex.Lock()
	defer st.session.mutex.Unlock()
	for st.buffer.Len() == 0 && st.readErr == nil {
		if err := st.waitForChangeLocked(st.readDeadline); err != nil {
			return 0, err
		}
	}
	return st.readBufferLocked(buffer)
}

// readBufferLocked returns readErr with the last bytes.
func (st *stream) readBufferLocked(buffer []byte) (int, error) {
	s := st.session
	byteCount, _ := st.buffer.Read(buffer) // The only error is that of an empty buffer.
	s.releaseBytesLocked(uint64(byteCount))
	if st.readErr == nil && st.receiveCredit.releaseUnits(uint64(byteCount)) {
		s.queueFrameLocked(frame{frameType: typeMaxStreamData, streamID: st.id, value: st.receiveCredit.limit})
	}
	if st.buffer.Len() > 0 {
		return byteCount, nil
	}
	if st.buffer.Cap() > maxRetainedBufferBytes {
		st.buffer = bytes.Buffer{}
	}
	if st.readErr != nil {
		st.isReadDone = true
		st.removeIfCompleteLocked()
	}
	return byteCount, st.readErr
}

func (st *stream) CancelRead(code transport.ErrorCode) {
	st.session.mutex.Lock()
	defer st.session.mutex.Unlock()
	if st.isReadDone {
		return
	}
	if !st.hasFinalSize {
		st.session.queueFrameLocked(frame{frameType: typeStopSending, streamID: st.id, code: st.convertCode(code)})
	}
	st.discardInputLocked(&transport.Error{Code: code})
	st.isReadDone = true
	st.removeIfCompleteLocked()
}

func (st *stream) discardInputLocked(cause error) {
	st.session.releaseBytesLocked(uint64(st.buffer.Len()))
	st.buffer = bytes.Buffer{}
	if st.readErr == nil || st.readErr == io.EOF { //nolint:errorlint // readErr is never wrapped.
		st.readErr = cause
	}
	st.reportChangeLocked()
}
