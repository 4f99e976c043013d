package relay

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// moqtSessionNamespace is reserved for the two implementations of a session. No application publishes under it.
const moqtSessionNamespace = ".session"

// moqtEchoSender is the publisher.Client of MoQT, which has no echo of its own. See journal/moqt.md.
//
// A name ends with a reset or FIN of its own stream, which waits for no other data and for no flow control. Once the
// client's implementation has answered a later request, only a lost packet can still hold an earlier end.
type moqtEchoSender struct {
	requestSender
	protocol *moqtProtocol
}

func (p *moqtProtocol) openPublisherLocked() (confirmer publisher.Client, hasEcho bool) {
	return &moqtEchoSender{requestSender{client: p.client}, p}, true
}

// SendRequest lets each answer count for the oldest open echo, which was sent no later than its own.
func (s *moqtEchoSender) SendRequest(*publisher.Request) {
	go func() {
		p := s.protocol
		err := p.exchangeEcho()
		p.callOnLoop(func() { // It follows the events of the ends that have arrived.
			switch {
			case p.publisher == nil || p.session.Context().Err() != nil:
			case err != nil:
				s.CloseSession(err)
			default:
				p.publisher.HandleEcho()
			}
		})
	}()
}

// exchangeEcho takes any byte, FIN or reset for the answer: implementations differ in whether they accept the request.
func (p *moqtProtocol) exchangeEcho() error {
	stream, err := p.openConfirmationStream(p.session.Context(), moqtSessionNamespace)
	if err != nil {
		return err
	}
	defer transport.ResetStream(stream, transport.CodeCancelled)
	deadline := time.Now().Add(publisher.AnswerTimeout)
	_, _ = stream.SetReadDeadline(deadline), stream.SetWriteDeadline(deadline)
	request := moqt.Message{Type: moqt.TypeSubscribeNamespace, RequestID: p.takeRequestID(), Namespace: moqt.Namespace{moqtSessionNamespace}}
	if err = writeHeader(stream, p.draft.AppendMessage(nil, request), transport.PriorityAnnounce); err == nil {
		_, err = stream.Read(make([]byte, 1))
	}
	if isTimeout(err) {
		return publisher.ErrRequestTimeout
	}
	return p.clientSession.WaitForRetransmissions(p.session.Context())
}
