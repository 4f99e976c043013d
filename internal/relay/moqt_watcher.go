package relay

import (
	"errors"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/media/ietf"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var errPrefixUpdate = errors.New("the prefix of a SUBSCRIBE_NAMESPACE cannot be updated")

// moqtWatch is the watchCodec of a SUBSCRIBE_NAMESPACE.
type moqtWatch struct {
	protocol *moqtProtocol
	state    ietf.StreamState
	// The request and its updates each get a REQUEST_OK.
	requestCount, answerCount int
}

func (p *moqtProtocol) serveWatch(stream transport.Stream, prefix string) {
	request := watchRequest{
		AnnounceRequest: v1.AnnounceRequest{Prefix: prefix}, codec: &moqtWatch{protocol: p, requestCount: 1}, outlastsFIN: !p.draft.IsCancelledByFIN,
	}
	if code, isAdmitted := p.serveAnnouncements(stream, request); !isAdmitted {
		p.refuseWithMessage(stream, ietf.MakeRequestError(code))
	}
}

func (*moqtWatch) newEncoder(suffixPrefix string) announce.Encoder { return moqtEncoder{suffixPrefix} }

func (w *moqtWatch) finishOutput(output []byte, _ bool) []byte {
	if w.answerCount == w.requestCount {
		return output
	}
	var answers []byte
	for ; w.answerCount < w.requestCount; w.answerCount++ {
		answers = w.protocol.draft.AppendMessage(answers, moqt.Message{Type: moqt.TypeRequestOK})
	}
	return append(answers, output...)
}

func (w *moqtWatch) handleInput(data []byte) (consumedBytes int, err error) {
	return w.protocol.parseMessages(&w.state, data, moqt.TypeRequestUpdate, func(update *moqt.Message) (err error) {
		if w.requestCount++; w.requestCount > maxMoQTUpdates {
			err = errTooManyUpdates
		} else if update.Parameters.Prefix != nil {
			err = errPrefixUpdate
		}
		if err != nil {
			w.protocol.logRefusal("cancelled a request", "error", err)
		}
		return err
	})
}

// moqtEncoder implements announce.Encoder. Both drafts have the same messages.
type moqtEncoder struct {
	suffixPrefix string
}

func (e moqtEncoder) AppendStart(output []byte, _ uint32, suffix string, _ []uint64) []byte {
	return moqt.AppendNamespaceChange(output, true, v1.JoinPath(e.suffixPrefix, suffix))
}

func (e moqtEncoder) AppendEnd(output []byte, _ uint32, suffix string, _ []uint64) []byte {
	return moqt.AppendNamespaceChange(output, false, v1.JoinPath(e.suffixPrefix, suffix))
}

func (moqtEncoder) CountHeldBytes() int { return 0 }
