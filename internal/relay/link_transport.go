package relay

import (
	"errors"
	"fmt"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// maxUnsentAnnounceBytes is the announce output that waits in the transport. More would delay urgent updates on a slow link.
const maxUnsentAnnounceBytes = 64 << 10

// linkTransport is the four streams of a link, which appear one by one. It implements
// link.Transport, and is guarded by Relay.mutex. A failed write means that the session is closing.
type linkTransport struct {
	peer                          *peer
	controlInput, announceInput   transport.PolledStream
	controlOutput, announceOutput transport.QueuedStream
	unsentControl                 []byte // Until there is a controlOutput.
	isRoutine                     bool
}

// peekStream closes the session when a stream ends, since a link needs both of its inputs.
func (t *linkTransport) peekStream(streamName string, stream transport.PolledStream) []byte {
	if stream == nil {
		return nil
	}
	data, err := stream.Peek()
	if err != nil {
		go t.peer.closeWithError(fmt.Errorf("%s stream: %w", streamName, err))
	}
	return data
}

func (t *linkTransport) PeekControl() []byte  { return t.peekStream("control", t.controlInput) }
func (t *linkTransport) PeekAnnounce() []byte { return t.peekStream("announce", t.announceInput) }

func (t *linkTransport) DiscardControl(byteCount int) {
	if byteCount > 0 {
		t.controlInput.Discard(byteCount)
	}
}

func (t *linkTransport) DiscardAnnounce(byteCount int) {
	if byteCount > 0 {
		t.announceInput.Discard(byteCount)
		t.peer.relay.tickBytes += byteCount
	}
}

func (t *linkTransport) GetReceivedAnnounceBytes() uint64 {
	if t.announceInput == nil {
		return 0
	}
	return t.announceInput.GetReceivedBytes()
}

func (t *linkTransport) SendControl(data []byte) {
	if t.controlOutput == nil {
		t.unsentControl = append(t.unsentControl, data...)
	} else {
		t.queueOutput(t.controlOutput, data)
	}
}

func (t *linkTransport) queueOutput(stream transport.QueuedStream, data []byte) {
	if t.isRoutine {
		_ = t.peer.peerSession.QueueRoutine(stream, data)
	} else {
		_ = stream.Queue(data)
	}
}

func (t *linkTransport) SendAnnounce(data []byte) {
	t.peer.relay.tickBytes += len(data)
	t.queueOutput(t.announceOutput, data)
}

// SendMessage drops data if the peer grants no stream. The next stamps replace it.
func (t *linkTransport) SendMessage(data []byte) {
	if t.isRoutine {
		_ = t.peer.peerSession.SendRoutineMessage(data)
	} else {
		_ = t.peer.peerSession.SendMessage(data)
	}
}

func (t *linkTransport) SetRoutine(isRoutine bool) { t.isRoutine = isRoutine }

func (t *linkTransport) GetInputWait() time.Duration { return t.peer.peerSession.GetInputWait() }

func (t *linkTransport) CancelMessages() { t.peer.peerSession.CancelMessages() }

func (t *linkTransport) GetAnnounceCredit() int {
	if t.announceOutput == nil {
		return 0
	}
	return maxUnsentAnnounceBytes - t.announceOutput.GetUnsentBytes()
}

func (t *linkTransport) GetLastAcknowledgement() time.Duration {
	return t.peer.relay.clock.ConvertToElapsed(t.peer.peerSession.GetLastAcknowledgement())
}

func (t *linkTransport) GetMinRoundTrip() time.Duration { return t.peer.peerSession.GetMinRoundTrip() }

func (t *linkTransport) Close(cause error) {
	code := getErrorCode(cause)
	if errors.Is(cause, link.ErrTimedOut) {
		code = transport.CodeTimeout
	}
	t.peer.relay.removeLinkLocked(t.peer)
	go t.peer.session.Close(code, cause.Error())
}
