package webtransport

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/quic-go/qpack"
	"github.com/quic-go/quic-go/quicvarint"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// maxRequestCount bounds the requests of a connection, and so the tokens that it can have verified for one handshake.
const maxRequestCount = 16

var errNoRequest = errors.New("no request has been taken")

type pendingRequest struct {
	*http.Request
	reader *streamReader
}

// startRequest rejects the requests beyond maxRequestCount. Without a session it also sends GOAWAY, which names the first of them.
func (s *Session) startRequest(r *streamReader) {
	if s.requestCount++; s.requestCount <= maxRequestCount {
		r.role, s.nextRequestID = roleRequest, max(s.nextRequestID, r.stream.GetID()+4)
		r.stream.SetPriority(transport.PriorityControl)
		return
	}
	if s.requestCount == maxRequestCount+1 && s.connectStream == nil {
		_ = s.controlOutput.Queue(appendFrame(nil, frameGoAway, quicvarint.Append(nil, uint64(s.nextRequestID)))) // Advance handles an error.
	}
	r.rejectStream(codeRequestRejected)
}

func (s *Session) handleHeaders(r *streamReader, block []byte) {
	switch request, err := parseRequest(block, s.maxHeaderBytes); {
	case errors.Is(err, errHeaderTooLarge):
		s.refuseLargeHeader(r)
	case errors.Is(err, errMalformedRequest):
		r.rejectStream(codeMessage)
	case err != nil:
		s.failConnection(codeDecompressionFailed, "cannot decode the header of stream %d: %v", r.stream.GetID(), err)
	case s.connectStream != nil:
		r.refuseFurtherSession()
	default:
		r.role, s.request = roleIgnored, pendingRequest{request, r}
	}
}

// TakeRequest returns the next request, of any method, or nil. Its Proto is the :protocol of an extended
// CONNECT. The caller answers it with Accept or Refuse, and gets no other request before that.
func (s *Session) TakeRequest() *http.Request {
	if s.request.Request == nil || s.isRequestTaken || !s.hasSettings || s.GetError() != nil {
		return nil
	}
	s.isRequestTaken, s.request.RemoteAddr = true, s.connection.GetRemoteAddress().String()
	return s.request.Request
}

// Accept starts a session of protocol, which may be empty, for the CONNECT request of TakeRequest. After an error it has sent nothing.
func (s *Session) Accept(protocol string) error {
	switch {
	case s.GetError() != nil:
		return s.GetError()
	case !s.isRequestTaken:
		return errNoRequest
	case s.request.Proto != "webtransport" && s.request.Proto != "webtransport-h3":
		return errors.New("the :protocol of the request must be webtransport or webtransport-h3")
	case !s.hasDatagrams:
		return errors.New("WebTransport requires SETTINGS_H3_DATAGRAM")
	}
	request, early := s.finishRequest(), slices.Concat(s.incoming[:]...)
	s.incoming = [2][]*streamReader{}
	s.connectStream, s.isBrowser = request.reader.stream, request.Header.Get("Origin") != "" // Only a browser must send it.
	var fields []qpack.HeaderField
	if protocol != "" {
		fields = append(fields, qpack.HeaderField{Name: "wt-protocol", Value: `"` + protocol + `"`})
	}
	// After STOP_SENDING the session lasts until the client closes its half, too.
	_ = s.connectStream.Queue(encodeResponseHeader(http.StatusOK, fields...))
	request.reader.role, request.reader.capsules = roleCapsules, &capsuleParser{}
	request.reader.HandleReadable()
	s.connectStream.Accept()
	for _, reader := range early {
		s.queueIncomingStream(reader)
	}
	return nil
}

// Refuse answers the request of TakeRequest with status and text, as http.Error does.
func (s *Session) Refuse(status int, text string) {
	if s.isRequestTaken && s.GetError() == nil {
		s.finishRequest().reader.refuseRequest(status, text)
	}
}

// finishRequest returns the request that has been taken, and lets the next Advance read the deferred ones.
func (s *Session) finishRequest() (request pendingRequest) {
	for _, reader := range s.deferredRequests {
		reader.role = roleRequest
		reader.HandleReadable()
	}
	request, s.request, s.deferredRequests, s.isRequestTaken = s.request, request, nil, false
	return request
}

func (r *streamReader) refuseRequest(status int, text string) {
	header := encodeResponseHeader(status,
		qpack.HeaderField{Name: "content-type", Value: "text/plain; charset=utf-8"}, qpack.HeaderField{Name: "x-content-type-options", Value: "nosniff"})
	_ = r.stream.Queue(appendFrame(header, frameData, []byte(text+"\n"))) // It fails if the client has cancelled the request.
	r.stream.Finish()
	r.rejectStream(codeNoError)
}

func (r *streamReader) refuseFurtherSession() {
	r.refuseRequest(http.StatusBadRequest, "the limit is one WebTransport session per connection")
}

func (s *Session) refuseLargeHeader(r *streamReader) {
	r.refuseRequest(http.StatusRequestHeaderFieldsTooLarge, fmt.Sprintf("the request's header exceeds %d bytes", s.maxHeaderBytes))
}
