package moqtclient

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/quic-go/quic-go"

	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// SubgroupWriter is an outgoing data stream.
type SubgroupWriter struct {
	*quic.SendStream
	header moqt.Subgroup
}

// OpenSubgroup opens a stream and writes its header.
func (s *Session) OpenSubgroup(header moqt.Subgroup) (*SubgroupWriter, error) {
	stream, err := s.OpenUniStreamSync(s.Context())
	if err == nil {
		_, err = stream.Write(header.AppendHeader(nil))
	}
	return &SubgroupWriter{stream, header}, err
}

// WriteObject ignores the group and the subgroup of object.
func (w *SubgroupWriter) WriteObject(object moqt.Object) error {
	_, err := w.Write(append(w.header.AppendObjectPrefix(nil, &object), object.Payload...))
	return err
}

// SendObject sends object as a datagram.
func (s *Session) SendObject(trackAlias uint64, object moqt.Object) error {
	return s.SendDatagram(append(moqt.AppendDatagramPrefix(nil, trackAlias, &object), object.Payload...))
}

// SendFetched sends the whole fetch stream of a request.
func (s *Session) SendFetched(requestID uint64, objects ...moqt.Object) error {
	var encoder moqt.FetchStream
	data := moqt.AppendFetchHeader(nil, requestID)
	for _, object := range objects {
		data = append(encoder.AppendObjectPrefix(data, &object), object.Payload...)
	}
	stream, err := s.OpenUniStreamSync(s.Context())
	if err != nil {
		return err
	}
	_, err = stream.Write(data)
	return errors.Join(err, stream.Close())
}

func (s *Session) deliver(delivery Delivery) {
	if s.options.OnDelivery != nil {
		s.options.OnDelivery(delivery)
	}
}

func (s *Session) readDatagrams() {
	for data, err := s.ReceiveDatagram(context.Background()); err == nil; data, err = s.ReceiveDatagram(context.Background()) {
		var delivery Delivery
		delivery.Key, delivery.Object, delivery.End = moqt.ParseDatagram(data)
		s.deliver(delivery)
	}
}

// bufferedStream has the bytes of a stream that no parser has consumed.
type bufferedStream struct {
	stream io.Reader
	data   []byte
	err    error
}

// parseNext repeats parse until that has had enough bytes.
func (b *bufferedStream) parseNext(parse func(data []byte) (byteCount int, err error)) error {
	for {
		byteCount, err := parse(b.data)
		if b.data = b.data[byteCount:]; !errors.Is(err, moqt.ErrIncomplete) {
			return err
		} else if b.err != nil {
			return b.err
		}
		b.data = slices.Grow(b.data, 2048)
		byteCount, b.err = b.stream.Read(b.data[len(b.data):cap(b.data)])
		b.data = b.data[:len(b.data)+byteCount]
	}
}

func (s *Session) readStream(stream *quic.ReceiveStream) {
	input, draft := &bufferedStream{stream: stream}, s.options.Draft
	var delivery Delivery
	var subgroup moqt.Subgroup
	isControl, fetch := false, moqt.FetchStream{IsDescending: s.IsDescending.Load()}
	err := input.parseNext(func(data []byte) (byteCount int, err error) {
		switch streamType, _ := moqt.ParseVarint(data); streamType {
		case uint64(moqt.TypeSetup):
			isControl = true
		case moqt.StreamFetch:
			delivery.Key, byteCount, err = moqt.ParseFetchHeader(data)
			delivery.IsFetched = true
		default:
			subgroup, byteCount, err = moqt.ParseSubgroup(data)
			delivery.Key = subgroup.TrackAlias
		}
		return byteCount, err
	})
	for err == nil {
		err = input.parseNext(func(data []byte) (byteCount int, err error) {
			var message moqt.Message
			switch {
			case isControl:
				if message, byteCount, err = draft.ParseMessage(data); message.Type == moqt.TypeGoaway {
					s.Goaway <- message
				}
			case delivery.IsFetched:
				delivery.Object, delivery.RangeKind, byteCount, err = fetch.ParseObject(draft, data)
			default:
				delivery.Object, byteCount, err = subgroup.ParseObject(data)
			}
			return byteCount, err
		})
		if delivery.End = err; err != nil {
			delivery.Object, delivery.RangeKind = moqt.Object{Location: moqt.Location{Group: subgroup.Group}, Subgroup: subgroup.ID}, 0
		}
		if !isControl {
			s.deliver(delivery)
		}
	}
}
