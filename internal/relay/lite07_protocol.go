package relay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/litedriver"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var (
	errTrackList     = errors.New("TRACKS is not supported: the mesh announces broadcasts, and no tracks")
	errDatagramTrack = errors.New("DATAGRAMS is not supported: the mesh carries tracks of groups")
)

// lite07Protocol is the clientProtocol of moq-lite-07.
type lite07Protocol struct {
	*liteProtocol
	discovery discovery07
}

func (p *lite07Protocol) startSession() bool {
	setup, isOpen := p.exchangeSetup()
	if isOpen {
		go p.discovery.startDiscovery(p.client, setup.announceStream)
	}
	return isOpen
}

func (p *lite07Protocol) openPublisherLocked() (confirmer publisher.Client, hasEcho bool) {
	p.startGroupInput()
	return &editSender{requestSender{client: p.client}, &p.discovery}, true
}

func (p *lite07Protocol) serveRequest(stream transport.Stream) {
	streamType, err := moqt.ReadVarint(stream)
	if err == nil {
		err = p.readRequest(stream, streamType)
	}
	if errors.Is(err, v1.ErrMalformed) {
		p.closeSession(err)
	} else if err != nil {
		transport.ResetStream(stream, getErrorCode(err))
	}
}

func (p *lite07Protocol) readRequest(stream transport.Stream, streamType uint64) (err error) {
	switch streamType {
	case v1.StreamSubscribe:
		var request v1.RangeSubscribe
		if request, err = v1.ReadVersionMessage(p.version, stream, v1.ParseRangeSubscribe); err == nil {
			p.serveTrackRequest(stream, &request.TrackRequest, func(adapter litedriver.Protocol, adopted *driver.Stream) {
				adapter.HandleRangeSubscribe(adopted, request)
			})
		}
	case v1.StreamTrack:
		var target v1.Target
		if target, err = v1.ReadVersionMessage(p.version, stream, v1.ParseTarget); err == nil {
			p.serveTrackRequest(stream, &target.TrackRequest, func(adapter litedriver.Protocol, adopted *driver.Stream) { adapter.HandleTarget(adopted, target) })
		}
	case v1.StreamAuth:
		var token string
		if token, err = v1.ReadVersionMessage(p.version, stream, v1.ParseAuth); err == nil {
			err = p.serveAuth(stream, token)
		}
	case v1.StreamProbe:
		p.serveProbe(stream)
	case v1.StreamGoaway:
		return readRequest(p, stream, streamType)
	default:
		if cause := map[uint64]error{v1.StreamTracks: errTrackList, v1.StreamDatagrams: errDatagramTrack}[streamType]; cause != nil {
			p.recordUnsupported(cause)
		}
		transport.ResetStream(stream, transport.CodeNotSupported)
	}
	return err
}

// recordUnsupported counts and logs the refusal of a valid request. It is safe for concurrent use.
func (c *client) recordUnsupported(cause error) {
	c.recordRequestRefusal(quota.Refusal{Reason: quota.ReasonInvalid, Description: cause.Error()})
}

// serveAuth states the session's grant. A token can only renew that, and the end of its stream does not withdraw it.
func (p *lite07Protocol) serveAuth(stream transport.Stream, token string) error {
	expiry, err := p.grant.GetCurrentExpiry(), error(nil)
	if token != "" {
		wait.Sleep(p.session.Context(), p.watchLimiter.Reserve().Delay()) // Each costs a signature verification.
		expiry, err = p.relay.authenticator.RenewGrant(p.grant, token)
	}
	_ = stream.SetWriteDeadline(time.Now().Add(p.relay.stallTimeout))
	if err != nil {
		p.recordRequestRefusal(quota.Refusal{Reason: quota.ReasonUnauthorized, Description: "cannot renew the grant: " + err.Error()})
		code := transport.ConvertSessionCode(transport.ProtocolLite07, transport.CodeUnauthorized)
		_, err = stream.Write(v1.AppendAuthError(nil, uint64(code), err.Error()))
		return cmp.Or(err, stream.Close())
	}
	p.closeIfRevoked() // A reload can have checked the previous token meanwhile.
	var lifetime uint64
	if !expiry.IsZero() {
		lifetime = uint64(max(time.Until(expiry).Milliseconds(), 1))
	}
	if _, err = stream.Write(v1.AppendAuthOK(nil, listValidPrefixes(p.grant.Put), listValidPrefixes(p.grant.Get), lifetime)); err == nil {
		clearReadDeadline(stream)
		held := &authStream{}
		p.callOnLoop(func() { held.startInputLocked(p.client, stream, held) })
	}
	return err
}

// listValidPrefixes omits those that match no name, some of which a client takes for a protocol violation.
func listValidPrefixes(prefixes []string) []string {
	return slices.DeleteFunc(slices.Clone(prefixes), func(prefix string) bool { return v1.CheckName([]byte(prefix)) != nil })
}

// authStream stays open for as long as the client keeps its token, which the end of the stream would revoke.
type authStream struct{ messageReader }

func (*authStream) handleBytesLocked(data []byte, _ bool) (consumedBytes int, err error) {
	if len(data) > 0 {
		return 0, v1.ErrMalformed
	}
	return 0, nil
}

func (s *authStream) handleEndLocked(error) {
	s.stream.CancelRead(transport.CodeCancelled)
	s.stream.CancelWrite(transport.CodeCancelled)
}
