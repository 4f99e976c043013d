// Package litedriver runs a lite.Session on a driver.Session.
package litedriver

import (
	"math/rand/v2"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Config configures a Protocol.
type Config struct {
	lite.Config
	// IsWebTransport is set at a relay for the session of a WebTransport client.
	IsWebTransport bool
	// ExternalLink is set for lite.RemoteExternal.
	ExternalLink ExternalLink
}

// Protocol implements driver.Protocol. Its methods must be called on the loop.
type Protocol struct{ *lite.Session }

// New must be called on the loop, as the newProtocol of Loop.Attach is.
func New(adapter *lite.Adapter, session *driver.Session, config Config) Protocol {
	h := &host{session: session, link: config.ExternalLink, root: config.Root, remote: config.Remote, version: config.Version}
	h.needsScriptProbe = config.IsWebTransport || config.Remote == lite.RemoteExternal
	config.ClockOffset = time.Duration(time.Now().UnixNano()) - h.GetTime()
	config.AddHeldBytes = session.AddHeldBytes
	return Protocol{adapter.AddSession(h, config.Config)}
}

// HandleSubscribe requires that request.Broadcast is absolute and authorized.
func (p Protocol) HandleSubscribe(stream *driver.Stream, request v1.Subscribe) {
	p.Session.HandleSubscribe(stream, request)
}

// HandleGroup implements driver.Protocol.
func (p Protocol) HandleGroup(stream *driver.Stream, header v1.Group) {
	stream.SetTransfer(&inputTransfer{p.Session, header.SubscribeID})
	p.Session.HandleGroup(stream, header)
}

// inputTransfer implements driver.InputTransfer.
type inputTransfer struct {
	session     *lite.Session
	subscribeID uint64
}

func (t *inputTransfer) GetBroadcast() string { return t.session.GetUpstreamBroadcast(t.subscribeID) }
func (t *inputTransfer) Shed(*driver.Stream)  { t.session.ShedUpstream(t.subscribeID) }

// host implements lite.Host.
type host struct {
	session          *driver.Session
	link             ExternalLink
	root             string
	remote           lite.Remote
	version          v1.Version
	needsScriptProbe bool
	// confirmations and probes share round trips among the subscriptions of the session.
	confirmations, probes batchedWait
}

func (h *host) GetTime() timing.Time           { return h.session.GetLoop().GetTime() }
func (*host) GetRandomNumber() uint64          { return rand.Uint64() }
func (h *host) NewTimer(run func()) lite.Timer { return h.session.GetLoop().NewTimer(run) }
func (h *host) NewTask(run func()) func()      { return h.session.GetLoop().NewTask(run).Schedule }
func (h *host) OpenStream() lite.Stream        { return h.session.OpenStream(transport.PriorityDefault, nil) }

func (*host) SetReader(stream lite.Stream, onReadable func()) {
	stream.(*driver.Stream).SetReader(reader(onReadable))
}

// reader implements driver.Reader.
type reader func()

func (onReadable reader) HandleReadable(*driver.Stream) { onReadable() }

func (h *host) NewFlow(track media.Track, handler lite.FlowHandler) lite.Flow {
	config := driver.FlowConfig{
		Broadcast: track.Broadcast,
		Namespace: track.GetNamespace(),
		OnTurn:    handler.HandleTurn,
		OnBlock:   func() { handler.HandleFlowFailure(transport.CodeUnauthorized) },
		OnShed:    func() { handler.HandleFlowFailure(transport.CodeOverloaded) },
		OnStall:   func() { handler.HandleFlowFailure(transport.CodeReaderTooSlow) },
	}
	if h.remote == lite.RemotePeer || h.remote == lite.RemoteExternal {
		config.Scope = &driver.PriorityScope{} // On a shared link, one viewer's priority must not hold back the tracks of others.
	}
	return &flow{Flow: h.session.NewFlow(config), handler: handler, isForRelay: h.remote != lite.RemoteClient}
}

// flow implements lite.Flow and driver.WriteObserver.
type flow struct {
	*driver.Flow
	handler    lite.FlowHandler
	isForRelay bool
}

func (f *flow) SetPreferences(preferences media.Preferences) {
	options := driver.FlowOptions{Priority: preferences.Priority, MaxLatency: preferences.MaxLatency}
	if preferences.IsOrdered {
		options.Order = driver.OrderOldestFirst
	} else if f.isForRelay {
		options.Order = driver.OrderNewestThenOldest
	}
	f.SetOptions(options)
}

func (f *flow) OpenGroup(sequence uint64) lite.Stream { return f.Flow.OpenGroup(sequence, f) }

func (f *flow) AdoptStream(stream lite.Stream) { f.Flow.AdoptStream(stream.(*driver.Stream), 0, f) }

func (f *flow) HandleWriteEnd(stream *driver.Stream, err error) {
	f.handler.HandleWriteEnd(stream, err)
}
