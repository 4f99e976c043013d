package quic

import (
	"errors"
	"math/bits"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	maxReasonBytes = 1024
	// closeCopyCount copies of the first CONNECTION_CLOSE make it unlikely that the peer has to ask again.
	closeCopyCount = 2
	// maxClosingPeriod keeps a peer that has inflated its round trip from holding the state for minutes.
	maxClosingPeriod = 10 * time.Second
)

// closure is the state of a connection that has ended (RFC 9000, section 10.2).
type closure struct {
	// unaccepted has the unidirectional streams that were waiting at the peer's close. Their input stays readable.
	unaccepted deque[*Stream]
	// err is the cause that the application sees, and sentError what the peer is told.
	err, sentError error
	// endTime is when the connection can be forgotten. It is Never until the first CONNECTION_CLOSE is written.
	endTime       time.Duration
	isSilent      bool
	pendingCount  int
	receivedCount uint
}

// GetError returns why the connection has ended, or nil.
func (c *Connection) GetError() error { return c.closure.err }

// IsFinished reports whether the connection has ended and needs no further call.
func (c *Connection) IsFinished(now time.Duration) bool {
	return c.closure.err != nil && now >= c.closure.endTime
}

// Close ends the connection, and tells the peer the code and reason of err, a *transport.Error or a *TransportError.
func (c *Connection) Close(err error) { c.CloseWithCause(err, err) }

// CloseWithCause is Close(sentError), except that GetError and the streams return cause.
func (c *Connection) CloseWithCause(sentError, cause error) {
	c.endConnection(closure{err: cause, sentError: sentError, endTime: Never, pendingCount: closeCopyCount})
}

// Abort ends the connection without telling the peer.
func (c *Connection) Abort(err error) { c.endConnection(closure{err: err, isSilent: true}) }

// SkipClosingPeriod makes a connection that has ended finish once it has no more output.
func (c *Connection) SkipClosingPeriod() { c.closure.endTime = 0 }

func (c *Connection) endConnection(state closure) {
	if c.closure.err != nil {
		return
	}
	c.closure = state
	if c.handshake != nil {
		c.handshake.stopTLS()
	}
	c.streams.closeTable()
}

// handleDatagramAfterClose repeats CONNECTION_CLOSE at an exponentially falling rate.
func (c *closure) handleDatagramAfterClose() {
	if c.receivedCount++; !c.isSilent && bits.OnesCount(c.receivedCount) == 1 {
		c.pendingCount = max(c.pendingCount, 1)
	}
}

func (c *Connection) handleCloseFrame(now time.Duration, frameType int64, fields *decoder) {
	code := fields.readVarint()
	if frameType == frameTransportClose {
		fields.readVarint() // The type of the offending frame.
	}
	reason := string(fields.readBytes(fields.readVarint()))
	var err error = &TransportError{Code: code, Reason: reason, IsRemote: true}
	if frameType == frameApplicationClose {
		err = c.codec.DecodeClose(code, reason)
	}
	if !fields.isTruncated {
		state := closure{err: err, isSilent: true, endTime: now, unaccepted: c.streams.counts[Unidirectional].unaccepted}
		if state.unaccepted.getLength() == 0 { // Otherwise the endpoint would keep their bytes, which no limit counts any more.
			state.endTime += min(3*c.recovery.getProbeDelay(), maxClosingPeriod)
		}
		c.endConnection(state)
	}
}

// appendCloseFrame hides an application's code and reason below the application level (RFC 9000, section 10.2.3).
func (c *closure) appendCloseFrame(payload []byte, isApplicationLevel bool) []byte {
	var reason string
	if closeError, isApplication := errors.AsType[*transport.Error](c.sentError); isApplication && isApplicationLevel {
		payload, reason = appendVarints(payload, frameApplicationClose, int64(closeError.Code)), closeError.Reason
	} else if transportError, isTransport := errors.AsType[*TransportError](c.sentError); isTransport {
		payload = appendVarints(payload, frameTransportClose, transportError.Code, 0)
		if isApplicationLevel {
			reason = transportError.Reason
		}
	} else {
		payload = appendVarints(payload, frameTransportClose, codeApplication, 0)
	}
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
	return append(appendVarints(payload, int64(len(reason))), reason...)
}

func (c *Connection) writeCloseDatagram(now time.Duration, buffer []byte) []byte {
	c.application.sent.packets.removeAll() // The closing period needs only the next packet number.
	c.application.sent.frames.removeAll()
	if c.datagrams.output.releaseBlock(); c.closure.pendingCount == 0 {
		return nil
	}
	if c.isEstablished && c.handshake != nil { // The listener needs the end of the handshake to read the reason.
		if datagram := c.writeHandshakeDatagram(now, buffer); len(datagram) > 0 {
			return datagram
		}
	}
	c.closure.pendingCount--
	c.closure.endTime = min(c.closure.endTime, now+min(3*(c.recovery.getProbeDelay()+deferredAckDelay), maxClosingPeriod))
	if !c.isEstablished {
		return c.writeHandshakeDatagram(now, buffer)
	}
	c.startShortPacket(buffer)
	c.builder.payload = c.closure.appendCloseFrame(c.builder.payload, true)
	return c.sealShortPacket(buffer, sentPacket{sentTime: now})
}
