package clientquic

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/quicvarint"
	"github.com/quic-go/webtransport-go"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// unidirectionalStreamType is the first varint of such a stream, which the session ID follows (draft-ietf-webtrans-http3).
const unidirectionalStreamType = 0x54

// streamSet holds a WebTransport session's group streams, which its end must reset.
type streamSet struct {
	mutex   sync.Mutex // Guards the fields below.
	streams []*quic.SendStream
	isEnded bool
}

// addStream forgets the streams that are done whenever the slice is full, which takes constant time on average.
func (s *streamSet) addStream(stream *quic.SendStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isEnded {
		stream.CancelWrite(webtransport.WTSessionGoneErrorCode)
		return
	}
	if len(s.streams) == cap(s.streams) {
		s.streams = slices.DeleteFunc(s.streams, isStreamDone)
		s.streams = append(make([]*quic.SendStream, 0, 2*len(s.streams)+1), s.streams...)
	}
	s.streams = append(s.streams, stream)
}

func (s *streamSet) resetAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stream := range slices.DeleteFunc(s.streams, isStreamDone) {
		stream.CancelWrite(webtransport.WTSessionGoneErrorCode)
	}
	s.streams, s.isEnded = nil, true
}

func isStreamDone(stream *quic.SendStream) bool { return stream.Context().Err() != nil }

// webTransportOwner is the streamOwner of the QUIC streams that belong to a connection's WebTransport session.
type webTransportOwner struct{ *connection }

func (webTransportOwner) encodeStreamCode(code transport.ErrorCode) uint64 {
	return transport.EncodeWebTransportCode(code)
}

// translateError returns the session's cause once that has ended, even if err is nil.
func (c webTransportOwner) translateError(err error) error {
	reset, isReset := errors.AsType[*quic.StreamError](err)
	if isReset && reset.ErrorCode == webtransport.WTSessionGoneErrorCode { // It can overtake the capsule.
		defer time.AfterFunc(closeLinger, func() { CloseHTTP3Connection(c.conn) }).Stop()
		<-c.ctx.Done()
	} else if isConnectionClose(err) {
		<-c.ctx.Done()
	}
	switch {
	case c.ctx.Err() != nil:
		return context.Cause(c.ctx)
	case isReset && transport.IsWebTransportCode(uint64(reset.ErrorCode)):
		return &transport.Error{Code: transport.ConvertErrorCode(reset.ErrorCode), IsRemote: reset.Remote}
	case isReset:
		return &transport.Error{Code: transport.CodeCancelled, IsRemote: reset.Remote}
	}
	return err
}

func (c webTransportOwner) openGroupStream(ctx context.Context, sessionID uint64, openStreams *streamSet) (transport.SendStream, error) {
	inner, err := openSessionStream(ctx, c, sessionID, c.conn.OpenUniStreamSync, unidirectionalStreamType)
	if err != nil {
		return nil, err
	}
	openStreams.addStream(inner)
	return c.newGroupStream(inner, c), nil
}

func openSessionStream[Stream interface {
	io.Writer
	SetReliableBoundary()
}](ctx context.Context, c webTransportOwner, sessionID uint64, open func(context.Context) (Stream, error), streamType uint64) (Stream, error) {
	stream, err := open(ctx)
	if err == nil {
		// quic-go buffers so short a write. A reset delivers it, so that the client can attribute the stream.
		_, err = stream.Write(quicvarint.Append(quicvarint.Append(make([]byte, 0, 8), streamType), sessionID))
		stream.SetReliableBoundary()
	}
	return stream, c.translateError(err)
}
