package qmux

import (
	"cmp"
	"slices"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// ObserveControlStream takes over observed, a stream of this session on which no call is in progress.
func (s *Session) ObserveControlStream(observed transport.ReceiveStream, observer transport.StreamObserver) transport.ControlStream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	st := observed.(*stream)
	st.observer = observer
	return st
}

// reportChangeLocked follows each change for which a reader or a writer may be waiting.
func (st *stream) reportChangeLocked() {
	if st.condition.Broadcast(); st.observer == nil {
		return
	}
	closeErr := st.session.closeErr
	if st.buffer.Len() > 0 || cmp.Or(st.readErr, closeErr) != nil {
		st.observer.NotifyReadable()
	}
	if len(st.unsentData) == 0 || cmp.Or(st.writeErr, closeErr) != nil {
		if st.unsentData = nil; st.isTracked {
			st.isTracked = false
			st.observer.NotifyWritable()
		}
	}
}

// Receive implements transport.ControlStream.
func (st *stream) Receive(buffer []byte, maxBytes int) ([]byte, error) {
	st.session.mutex.Lock()
	defer st.session.mutex.Unlock()
	byteCount := min(st.buffer.Len(), maxBytes)
	buffer = slices.Grow(buffer, byteCount)
	_, err := st.readBufferLocked(buffer[len(buffer):][:byteCount])
	if st.buffer.Len() == 0 {
		err = cmp.Or(err, st.session.closeErr)
	}
	return buffer[:len(buffer)+byteCount], err
}

// QueueOutput implements transport.ControlStream.
func (st *stream) QueueOutput(data []byte, isTracked bool) error {
	st.session.mutex.Lock()
	defer st.session.mutex.Unlock()
	if err := cmp.Or(st.writeErr, st.session.closeErr); err != nil {
		return err
	}
	if st.unsentData, st.isTracked = append(st.unsentData, data...), st.isTracked || isTracked; st.readyElement == nil {
		st.updateScheduleLocked()
	}
	return nil
}
