package records

import (
	"errors"
	"fmt"
	"io"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/wire/field"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// receiver reads one record stream. It implements driver.Reader and driver.InputTransfer.
type receiver struct {
	protocol     *Protocol
	subscription media.SubscriptionID
	hasHeader    bool
}

func (r *receiver) HandleReadable(stream *driver.Stream) {
	for {
		data, readErr := stream.Peek()
		byteCount, err := r.readFrame(stream, data)
		if errors.Is(err, v1.ErrIncomplete) {
			if len(data) > 0 {
				r.protocol.neighbor.HandleProgress(r.subscription)
			}
			if len(data) == 0 || !errors.Is(readErr, io.EOF) {
				break
			}
			err = fmt.Errorf("%w: FIN follows %d bytes of an incomplete frame", field.ErrMalformed, len(data))
		}
		if err != nil {
			r.protocol.failSession(fmt.Errorf("record stream: %w", err))
			return
		}
		stream.Discard(byteCount)
	}
}

func (r *receiver) GetBroadcast() string {
	return r.protocol.neighbor.GetUpstreamBroadcast(r.subscription)
}

// Shed reads on until the sender has reset the stream, since STOP_SENDING would close the session.
func (r *receiver) Shed(stream *driver.Stream) {
	r.protocol.neighbor.ShedUpstream(r.subscription)
	stream.SetReader(driver.ReaderFunc(driver.DiscardInput))
	driver.DiscardInput(stream)
}

func (r *receiver) readFrame(stream *driver.Stream, data []byte) (byteCount int, err error) {
	if !r.hasHeader {
		r.subscription, byteCount, err = mediawire.ParseStreamHeader(data)
		if r.hasHeader = err == nil; r.hasHeader && r.protocol.neighbor.HasRequested(r.subscription) {
			stream.SetTransfer(r)
		}
		return byteCount, err
	}
	record, byteCount, err := mediawire.ParseRecord(data)
	if err != nil {
		return 0, err
	}
	r.protocol.session.GetLoop().AddInputCost(1)
	if gate := r.protocol.config.Gate; gate != nil && record.Kind == media.RecordObject {
		gate.HandleObject()
	}
	return byteCount, r.protocol.neighbor.HandleRecord(r.subscription, record)
}
