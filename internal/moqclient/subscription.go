package moqclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// firstPlainSubscribeID is above the IDs that a session's other subscriptions can reach.
const firstPlainSubscribeID = 1 << 48

// Frame is a frame of a Subscription.
type Frame struct {
	Group   uint64 // The sequence number of its group.
	Index   int    // Its index in the group, from 0.
	Payload []byte
}

// Handler receives a track. Its functions run on the loop of the session's Publisher, so they must not block.
type Handler struct {
	// OnFrame is called once per frame. The frames of a group are in order, but groups can overtake each other.
	OnFrame func(frame Frame)
	// OnLoss, if set, is called for each group that the relay resets for another cause than its age.
	OnLoss func()
	// OnEnd, if set, is called once, last. err is nil after FIN, and context.Canceled after Subscription.Close.
	OnEnd func(err error)
}

// Subscription is one plain moq-lite-04 subscription. It reports what arrives, as another implementation would see it.
type Subscription struct {
	link    *mediaLink
	handler Handler

	// The fields below belong to the loop.
	id          uint64
	stream      *driver.Stream
	groups      map[*driver.Stream]struct{}
	hasFinished bool // FIN has arrived.
}

// Subscribe sends one SUBSCRIBE without waiting for the network. Every call is a separate subscription
// on the wire. It is not retried: handler.OnEnd gets the relay's refusal or reset as a *transport.Error.
func (s *Session) Subscribe(name, trackName string, handler Handler) (*Subscription, error) {
	name = v1.NormalizePath(name)
	if err := errors.Join(v1.CheckPath(name), v1.CheckTrackName(trackName)); err != nil {
		return nil, err
	}
	l := s.link
	added := &Subscription{link: l, handler: handler, groups: map[*driver.Stream]struct{}{}}
	l.endpoint.loop.Post(func() {
		added.id, l.subscriptionCount = firstPlainSubscribeID+2*l.subscriptionCount, l.subscriptionCount+1
		l.subscriptions[added.id] = added
		if !l.isOpen() {
			added.endSubscription(context.Cause(s.Context()))
			return
		}
		added.stream = l.streams.OpenStream(transport.PriorityDefault, driver.ReaderFunc(added.readResponses))
		added.stream.Write(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{ID: added.id, Broadcast: name, Track: trackName}))
	})
	return added, nil
}

// Close cancels the subscription. It does not wait.
func (s *Subscription) Close() {
	s.link.endpoint.loop.Post(func() { s.endSubscription(context.Canceled) })
}

func (s *Subscription) readResponses(stream *driver.Stream) {
	data, err := stream.Peek()
	stream.Discard(len(data))
	if s.hasFinished = errors.Is(err, io.EOF); s.hasFinished {
		s.endIfComplete()
	} else if err != nil {
		s.endSubscription(err)
	}
}

func (s *Subscription) addGroup(stream *driver.Stream, sequence uint64) {
	s.groups[stream] = struct{}{}
	next := Frame{Group: sequence}
	stream.SetReader(driver.ReaderFunc(func(stream *driver.Stream) { s.readFrames(stream, &next) }))
}

func (s *Subscription) readFrames(stream *driver.Stream, next *Frame) {
	data, readErr := stream.Peek()
	var payload []byte
	offset := 0
	for byteCount, err := v1.ParseFrame(data, &payload); err == nil; byteCount, err = v1.ParseFrame(data[offset:], &payload) {
		s.handler.OnFrame(Frame{Group: next.Group, Index: next.Index, Payload: bytes.Clone(payload)})
		next.Index++
		offset += byteCount
	}
	if length, _, _ := v1.ParseVarint(data[offset:]); length > MaxFrameBytes {
		s.endSubscription(fmt.Errorf("%w: %d bytes, the limit is %d", v1.ErrFrameTooLarge, length, MaxFrameBytes))
		return
	}
	if stream.Discard(offset); readErr == nil {
		return
	}
	if reset, isReset := errors.AsType[*transport.Error](readErr); isReset && reset.Code != transport.CodeGroupTooOld && s.handler.OnLoss != nil {
		s.handler.OnLoss()
	}
	delete(s.groups, stream)
	s.endIfComplete()
}

func (s *Subscription) endIfComplete() {
	if s.hasFinished && len(s.groups) == 0 {
		s.endSubscription(nil)
	}
}

func (s *Subscription) endSubscription(err error) {
	if s.link.subscriptions[s.id] == nil {
		return
	}
	delete(s.link.subscriptions, s.id)
	if s.link.isOpen() {
		s.stream.Finish()
		s.stream.CancelRead(transport.CodeCancelled)
		for group := range s.groups {
			group.CancelRead(transport.CodeCancelled)
		}
	}
	if s.handler.OnEnd != nil {
		s.handler.OnEnd(err)
	}
}
