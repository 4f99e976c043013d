// Package records connects a media.Session to a transport session that has negotiated the encoding
// of package mediawire. Relays and the Go package share it. Everything runs on the session's driver.Loop.
package records

import (
	"errors"
	"fmt"
	"net"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/field"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// All streams are groups of one reserved track. Group 0 has the messages, and each other one has records of one subscription.
const (
	Broadcast   = ".relaymesh"
	Track       = "media"
	SubscribeID = 1
)

// Config describes the remote side of a Protocol.
type Config struct {
	// IsPeer is set between relays. Their session is moq-lite-04, so each subscribes to Track. Its subscriptions
	// come from many tenants, so priorities apply only among those of one broadcast.
	IsPeer bool
	// Root is the normalized path to which the names on the wire are relative.
	Root string
	// Gate, if not nil, stands between the wire and the media.Session. A relay sets it.
	Gate Gate
	// OnBinding, if not nil, is called for each Binding that no Gate has taken. A publisher sets it.
	OnBinding func(binding mediawire.Binding)
}

// Gate applies a relay's grants and limits. The names in its messages are absolute.
type Gate interface {
	// HandleInput passes message to Protocol.ApplyMessage, now or later, or rejects it.
	// If it reports false, the input waits for Protocol.ResumeInput, which repeats the call.
	HandleInput(message mediawire.Message) (isHandled bool)
	// HandleOutput precedes the transmission of a message of the media.Session.
	HandleOutput(message media.Message)
	// HandleObject is called for each object that arrives.
	HandleObject()
	// HandleShed is called when a subscription to track is reset for lack of CPU time or memory.
	HandleShed(track media.Track)
	HandleClose()
}

// Protocol implements driver.Protocol.
type Protocol struct {
	config   Config
	session  *driver.Session
	neighbor *media.Session

	controlInput, controlOutput *driver.Stream // Each is nil until its first message.
	hasSubscriber               bool
	lastSequence                uint64 // Of the outgoing record streams.
	senders                     map[media.SubscriptionID]*sender
	scopes                      map[string]*sharedScope // By broadcast, for a peer.
	buffer                      []byte
}

// New adds a neighbor to node.
func New(session *driver.Session, node *media.Node, config Config) *Protocol {
	p := &Protocol{config: config, session: session, senders: map[media.SubscriptionID]*sender{}, scopes: map[string]*sharedScope{}}
	p.neighbor = node.AddSession(media.SessionConfig{
		OnReady: session.GetLoop().NewTask(p.sendMessages).Schedule, IsSearchable: config.IsPeer, IsLinkCongested: p.isLinkCongested,
	})
	if config.IsPeer {
		request := v1.Subscribe{ID: SubscribeID, Broadcast: Broadcast, Track: Track}
		stream := session.OpenStream(transport.PriorityDefault, driver.ReaderFunc(p.readSubscribeStream))
		stream.Write(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, request))
	}
	return p
}

// GetNeighbor returns the node's side of the session.
func (p *Protocol) GetNeighbor() *media.Session { return p.neighbor }

// CountSubscriptions returns how many subscriptions the remote side holds.
func (p *Protocol) CountSubscriptions() int { return len(p.senders) }

// HandleSubscribe accepts only a peer's subscription to Track.
func (p *Protocol) HandleSubscribe(stream *driver.Stream, request v1.Subscribe) {
	if !p.config.IsPeer || p.hasSubscriber || request != (v1.Subscribe{ID: SubscribeID, Broadcast: Broadcast, Track: Track}) {
		stream.Reset(transport.CodeNotFound)
		return
	}
	p.hasSubscriber = true
	stream.Write(v1.AppendSubscribeOK(nil, v1.Options{}))
	stream.SetReader(driver.ReaderFunc(p.readSubscribeStream))
}

// readSubscribeStream ends the session with the subscription to Track, since messages in flight could be lost.
func (p *Protocol) readSubscribeStream(stream *driver.Stream) {
	data, err := stream.Peek()
	if stream.Discard(len(data)); err != nil {
		p.failSession(fmt.Errorf("subscription to the media track: %w", err))
	}
}

// HandleGroup implements driver.Protocol.
func (p *Protocol) HandleGroup(stream *driver.Stream, header v1.Group) {
	switch {
	case header.SubscribeID != SubscribeID:
		stream.Reset(transport.CodeCancelled)
	case header.Sequence != 0:
		stream.SetReader(&receiver{protocol: p})
	case p.controlInput != nil:
		p.failSession(errors.New("second stream of media messages, expected one"))
	default:
		p.controlInput = stream
		stream.SetReader(driver.ReaderFunc(p.readMessages))
	}
}

// HandleHeaderFailure does nothing: a sender resets a record stream only after its subscription has ended.
func (*Protocol) HandleHeaderFailure(error) {}

// IsDeliberateClose reports whether the remote side has closed a session with code 0. Only such a client is known not to resume elsewhere.
func IsDeliberateClose(cause error) bool {
	closure, isClosure := errors.AsType[*transport.Error](cause)
	return isClosure && closure.IsRemote && closure.Code == transport.CodeCancelled
}

// HandleClose implements driver.Protocol.
func (p *Protocol) HandleClose(cause error) {
	for id := range p.senders {
		p.removeSender(id)
	}
	if p.neighbor.Close(p.config.IsPeer || !IsDeliberateClose(cause)); p.config.Gate != nil {
		p.config.Gate.HandleClose()
	}
}

// failSession leaves a session that has ended with err its own cause.
func (p *Protocol) failSession(err error) {
	if closure, isClosure := errors.AsType[*transport.Error](err); isClosure && closure.IsSession || errors.Is(err, net.ErrClosed) {
		return
	}
	code := transport.CodeProtocolViolation
	if errors.Is(err, field.ErrMalformed) {
		code = transport.CodeDecodingFailed
	}
	p.session.Abort(code, err.Error())
}
