package nodetest

import (
	"errors"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxCreditBytes is the announce output that a transport buffers.
const maxCreditBytes = 64 << 10

// Endpoint is one side of a link. It implements link.Transport.
type Endpoint struct {
	Link   *link.Link
	Remote *Endpoint

	// Delay, BytesPerSecond and IsCut apply to the output. BytesPerSecond limits the announce stream, unless it is 0.
	Delay          time.Duration
	BytesPerSecond int
	IsCut          bool
	// ReadBytesPerSecond limits how fast this side applies announcements, as a lack of CPU time does, unless it is 0.
	ReadBytesPerSecond int
	// DiscardsOutput leaves the remote side with only the input that a test gives it.
	DiscardsOutput bool
	// DropsStamps leaves the link working, as if the origins behind it were lost and it had not noticed.
	DropsStamps bool
	// SentBytes counts all output.
	SentBytes int
	// OnAnnounce, if not nil, is called with the announce output.
	OnAnnounce func(data []byte)
	// EditFrame, if not nil, may change each control frame of the output.
	EditFrame func(frame *control.Frame)
	// OnClose, if not nil, is called instead of failing the test when the link closes itself.
	OnClose func(cause error)

	relay  *Relay
	config link.Config
	session
}

type session struct {
	inFlight                    []packet // Towards this endpoint.
	controlInput, announceInput []byte
	receivedAnnounceBytes       uint64
	readCreditBytes             int
	creditBytes                 int
	acknowledgedAt              timing.Time
}

type packet struct {
	arrivalAt timing.Time
	receive   func(*Endpoint, []byte)
	data      []byte
}

// AddLink links two relays, and returns the endpoint at the first.
func (m *Mesh) AddLink(first, second int, isV1 bool) *Endpoint {
	addEndpoint := func(local, remote *Relay) *Endpoint {
		e := &Endpoint{relay: local}
		e.config, local.endpoints = link.Config{PeerID: remote.ID, IsV1: isV1, Owner: e, Transport: e}, append(local.endpoints, e)
		return e
	}
	e := addEndpoint(m.Relays[first], m.Relays[second])
	e.Remote = addEndpoint(m.Relays[second], m.Relays[first])
	e.Remote.Remote = e
	e.Reconnect()
	return e
}

// GetEndpoint returns the relay's side of its latest link to peer.
func (r *Relay) GetEndpoint(peer *Relay) (latest *Endpoint) {
	for _, e := range r.endpoints {
		if e.Remote.relay == peer {
			latest = e
		}
	}
	return latest
}

// Disconnect closes the session at both sides.
func (e *Endpoint) Disconnect() {
	for _, side := range []*Endpoint{e, e.Remote} {
		if side.Link != nil {
			side.relay.RemoveLink(side.Link)
		}
		side.session = session{creditBytes: maxCreditBytes, acknowledgedAt: e.relay.mesh.Now}
	}
}

// Reconnect replaces the session by a new one.
func (e *Endpoint) Reconnect() {
	e.Disconnect()
	e.Link, e.Remote.Link = e.relay.AddLink(e.config), e.Remote.relay.AddLink(e.Remote.config)
}

// SetDelay sets the delay of both directions.
func (e *Endpoint) SetDelay(delay time.Duration) { e.Delay, e.Remote.Delay = delay, delay }

// ReceiveControl adds data to the control input.
func (e *Endpoint) ReceiveControl(data []byte) {
	e.controlInput = append(e.controlInput, data...)
	e.Link.HandleControlReadable()
}

// ReceiveAnnounce adds data to the announce input.
func (e *Endpoint) ReceiveAnnounce(data []byte) {
	e.announceInput, e.receivedAnnounceBytes = append(e.announceInput, data...), e.receivedAnnounceBytes+uint64(len(data))
	e.Link.HandleAnnounceReadable()
}

// ReceiveMessage passes a whole message to the link.
func (e *Endpoint) ReceiveMessage(data []byte) { e.Link.HandleMessage(data) }

// DeliverInput passes the due packets to the link, and reports whether a packet has arrived. Those sent during a cut arrive after it.
func (e *Endpoint) DeliverInput() (hasInput bool) {
	for !e.Remote.IsCut && len(e.inFlight) > 0 && e.inFlight[0].arrivalAt <= e.relay.mesh.Now {
		arrived := e.inFlight[0]
		e.inFlight, hasInput = e.inFlight[1:], true
		arrived.receive(e, arrived.data)
	}
	return hasInput
}

func (e *Endpoint) refillCredit() {
	if !e.IsCut && !e.Remote.IsCut {
		e.acknowledgedAt = e.relay.mesh.Now
	}
	if e.ReadBytesPerSecond != 0 && len(e.announceInput) > 0 {
		e.readCreditBytes = min(e.readCreditBytes+e.ReadBytesPerSecond/int(time.Second/Step), len(e.announceInput))
		e.Link.HandleAnnounceReadable()
	}
	if e.creditBytes < maxCreditBytes {
		e.creditBytes += e.BytesPerSecond / int(time.Second/Step) // A fast link drains its buffer several times within a Step.
		e.Link.HandleWritable()
	}
}

func (e *Endpoint) sendPacket(receive func(*Endpoint, []byte), data []byte) {
	if e.SentBytes += len(data); !e.DiscardsOutput {
		e.Remote.inFlight = append(e.Remote.inFlight, packet{e.relay.mesh.Now + e.Delay, receive, slices.Clone(data)})
	}
}

// SendAnnounce implements link.Transport.
func (e *Endpoint) SendAnnounce(data []byte) {
	if e.BytesPerSecond != 0 {
		e.creditBytes -= len(data)
	}
	if e.OnAnnounce != nil {
		e.OnAnnounce(slices.Clone(data))
	}
	e.sendPacket((*Endpoint).ReceiveAnnounce, data)
}

// SendControl implements link.Transport.
func (e *Endpoint) SendControl(data []byte) {
	var edited []byte
	for e.EditFrame != nil && len(data) > 0 {
		var payload []byte
		var frame control.Frame
		frameBytes, err := v1.ParseFrame(data, &payload)
		require.NoError(e.relay.mesh.tb, errors.Join(err, control.ParsePayload(payload, &frame)))
		e.EditFrame(&frame)
		edited, data = v1.AppendFrame(edited, control.AppendPayload(nil, &frame)), data[frameBytes:]
	}
	e.sendPacket((*Endpoint).ReceiveControl, append(edited, data...))
}

// PeekAnnounce implements link.Transport.
func (e *Endpoint) PeekAnnounce() []byte {
	if e.ReadBytesPerSecond != 0 {
		return e.announceInput[:e.readCreditBytes]
	}
	return e.announceInput
}

// DiscardAnnounce implements link.Transport.
func (e *Endpoint) DiscardAnnounce(byteCount int) {
	e.announceInput, e.readCreditBytes = e.announceInput[byteCount:], max(0, e.readCreditBytes-byteCount)
}

// Close implements link.Transport.
func (e *Endpoint) Close(cause error) {
	switch {
	case e.OnClose != nil:
		e.OnClose(cause)
	case !errors.Is(cause, link.ErrTimedOut):
		e.relay.mesh.tb.Errorf("the link of relay %d has closed: %v", e.relay.ID, cause)
	}
}

//revive:disable:exported The remaining methods implement link.Transport.

func (*Endpoint) SetRoutine(bool)                       {}
func (*Endpoint) GetInputWait() time.Duration           { return 0 }
func (*Endpoint) CancelMessages()                       {}
func (e *Endpoint) PeekControl() []byte                 { return e.controlInput }
func (e *Endpoint) DiscardControl(byteCount int)        { e.controlInput = e.controlInput[byteCount:] }
func (e *Endpoint) GetReceivedAnnounceBytes() uint64    { return e.receivedAnnounceBytes }
func (e *Endpoint) GetAnnounceCredit() int              { return e.creditBytes }
func (e *Endpoint) GetLastAcknowledgement() timing.Time { return e.acknowledgedAt }
func (e *Endpoint) GetMinRoundTrip() time.Duration      { return e.Delay + e.Remote.Delay }

// SendMessage implements link.Transport.
func (e *Endpoint) SendMessage(data []byte) {
	if !e.DropsStamps {
		e.sendPacket((*Endpoint).ReceiveMessage, data)
	}
}
