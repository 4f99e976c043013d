package clientquic

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/quic-go/quicvarint"
	"github.com/quic-go/webtransport-go"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// Constants of draft-ietf-webtrans-http3.
const (
	closeCapsuleType    = 0x2843
	closeCodeBytes      = 4
	maxCloseReasonBytes = 1024
	// Application codes of streams map to a range of HTTP/3 codes, which skips one reserved code in each reservedCodePeriod.
	firstStreamCode    = 0x52e4a40fa8db
	lastStreamCode     = 0x52e5ac983162
	reservedCodePeriod = 0x1f
)

// errClosedWithoutCapsule is the cause of a session that the client has ended with FIN or H3_NO_ERROR.
var errClosedWithoutCapsule = &transport.Error{Code: transport.CodeCancelled, IsSession: true, IsRemote: true}

// Upgrade answers request, a CONNECT request of this connection, and starts a session of protocol. After an error it has sent nothing.
func (c *HTTP3Connection) Upgrade(writer http.ResponseWriter, request *http.Request, protocol string) error {
	if request.Proto != "webtransport" && request.Proto != "webtransport-h3" {
		return errors.New("the :protocol of the request must be webtransport or webtransport-h3")
	}
	settings := writer.(http3.Settingser)
	select {
	case <-settings.ReceivedSettings():
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
	if !settings.Settings().EnableDatagrams {
		return errors.New("WebTransport requires SETTINGS_H3_DATAGRAM")
	}
	if c.isUpgraded.Swap(true) {
		return errors.New("the limit is one WebTransport session per connection")
	}
	c.protocol, c.isBrowser = protocol, request.Header.Get("Origin") != ""
	writer.Header().Set("WT-Protocol", `"`+protocol+`"`)
	writer.WriteHeader(http.StatusOK)
	_ = http.NewResponseController(writer).Flush() // After a failure, readCapsules ends the session.
	c.connectStream.Store(writer.(http3.HTTPStreamer).HTTPStream())
	go func() {
		if cause := readCapsules(c.connectStream.Load()); c.ctx.Err() == nil {
			c.cancel(translateConnectionError(cause))
			CloseHTTP3Connection(c.conn)
		}
	}()
	return nil
}

func (c *HTTP3Connection) getSessionID() uint64 { return uint64(c.connectStream.Load().StreamID()) }

// readCapsules returns the cause of the session's end. The relay negotiates no session flow control, so it needs no other capsule.
func readCapsules(stream io.Reader) error {
	for parser := http3.NewCapsuleParser(stream); ; {
		capsuleType, capsule, err := parser.Next()
		if err != nil {
			return err
		}
		if capsuleType != closeCapsuleType {
			if err := capsule.Discard(); err != nil {
				return err
			}
			continue
		}
		body, _ := io.ReadAll(io.LimitReader(capsule, closeCodeBytes+maxCloseReasonBytes)) // The code suffices.
		if len(body) < closeCodeBytes {
			return io.ErrUnexpectedEOF
		}
		code := transport.ErrorCode(binary.BigEndian.Uint32(body))
		return &transport.Error{Code: code, Reason: string(body[closeCodeBytes:]), IsSession: true, IsRemote: true}
	}
}

// translateConnectionError converts the error of the connection or the CONNECT stream, whose code is not the application's.
func translateConnectionError(err error) error {
	var cause *http3.Error
	if closeErr, isMatch := errors.AsType[*quic.ApplicationError](err); isMatch {
		cause = &http3.Error{ErrorCode: http3.ErrCode(closeErr.ErrorCode), ErrorMessage: closeErr.ErrorMessage, Remote: closeErr.Remote}
		err = cause
	}
	if errors.Is(err, io.EOF) || errors.As(err, &cause) && cause.Remote && cause.ErrorCode == http3.ErrCodeNoError {
		return errClosedWithoutCapsule
	}
	return err
}

// Close implements transport.Session.
func (c *HTTP3Connection) Close(code transport.ErrorCode, reason string) {
	cause := &transport.Error{Code: code, Reason: truncateReason(reason), IsSession: true}
	if c.cancel(cause); context.Cause(c.ctx) != error(cause) { //nolint:errorlint // Only the first call proceeds.
		return
	}
	if c.isBrowser { // The capsule can crash a busy page of Chromium. See journal/access-and-health.md.
		_ = c.conn.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeNoError), cause.Reason) // Always returns nil.
		return
	}
	c.openStreams.resetAll()
	capsule := quicvarint.Append(quicvarint.Append(nil, closeCapsuleType), uint64(closeCodeBytes+len(cause.Reason)))
	stream := c.connectStream.Load()
	if stream.TryWriteAll(append(binary.BigEndian.AppendUint32(capsule, uint32(code)), cause.Reason...)) != nil || stream.Close() != nil {
		CloseHTTP3Connection(c.conn)
		return
	}
	time.AfterFunc(closeLinger, func() { CloseHTTP3Connection(c.conn) })
}

// Abort closes the connection at once with H3_EXCESSIVE_LOAD, with or without a session.
func (c *HTTP3Connection) Abort(reason string) {
	_ = c.conn.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeExcessiveLoad), reason) // Always returns nil.
}

// webTransportOwner is the streamOwner of the QUIC streams that belong to a connection's WebTransport session.
type webTransportOwner struct{ *connection }

func (c *HTTP3Connection) getStreamOwner() webTransportOwner { return webTransportOwner{&c.connection} }

func (webTransportOwner) encodeStreamCode(code transport.ErrorCode) uint64 {
	return firstStreamCode + uint64(code) + uint64(code)/(reservedCodePeriod-1)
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
	case isReset && reset.ErrorCode >= firstStreamCode && reset.ErrorCode <= lastStreamCode:
		offset := reset.ErrorCode - firstStreamCode
		return &transport.Error{Code: transport.ErrorCode(offset - offset/reservedCodePeriod), IsRemote: reset.Remote}
	case isReset:
		return &transport.Error{Code: transport.CodeCancelled, IsRemote: reset.Remote}
	}
	return err
}
