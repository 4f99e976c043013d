package records

import (
	"errors"
	"fmt"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func (p *Protocol) readMessages(stream *driver.Stream) {
	for !p.session.IsClosed() {
		data, readErr := stream.Peek()
		message, byteCount, err := mediawire.ParseMessage(data)
		if errors.Is(err, v1.ErrIncomplete) {
			if err = readErr; err == nil {
				return
			}
		}
		if err != nil {
			p.failSession(fmt.Errorf("stream of media messages: %w", err))
			return
		}
		if root := p.config.Root; root != "" {
			message = renameBroadcast(message, func(name string) string { return v1.JoinPath(root, name) })
		}
		if p.session.GetLoop().AddInputCost(1); p.config.Gate == nil {
			p.ApplyMessage(message)
		} else if !p.config.Gate.HandleInput(message) {
			stream.SetPaused(true)
			return
		}
		stream.Discard(byteCount)
	}
}

// ResumeInput ends the wait that Gate.HandleInput has begun.
func (p *Protocol) ResumeInput() { p.controlInput.SetPaused(false) }

// ApplyMessage handles a message of the remote side. It closes the session for one that violates the protocol.
func (p *Protocol) ApplyMessage(message mediawire.Message) {
	if binding, isBinding := message.(mediawire.Binding); isBinding && p.config.OnBinding != nil {
		p.config.OnBinding(binding)
		return
	}
	input, isInput := message.(media.Message)
	if !isInput {
		p.failSession(fmt.Errorf("unexpected message of type %T", message))
		return
	}
	if err := p.neighbor.HandleMessage(input); err != nil {
		p.failSession(err)
		return
	}
	switch m := input.(type) {
	case media.Request:
		p.updateSender(m)
		p.removeSenderIfEnded(m.Subscription)
	case media.Cancel:
		p.removeSender(m.Subscription)
	}
}

func (p *Protocol) sendMessages() {
	for !p.session.IsClosed() {
		message := p.neighbor.TakeMessage()
		if message == nil {
			return
		}
		if reset, isReset := message.(media.Reset); isReset {
			p.removeSender(reset.Subscription)
		}
		if p.config.Gate != nil {
			p.config.Gate.HandleOutput(message)
		}
		p.SendMessage(message)
		if answer, isAnswer := message.(media.Answer); isAnswer {
			if request, isOpen := p.neighbor.DescribeSubscription(answer.Subscription); isOpen {
				p.updateSender(request)
			}
		}
	}
}

// SendMessage queues message. Callers use it for a Binding or a BindingRequest.
func (p *Protocol) SendMessage(message mediawire.Message) {
	if p.controlOutput == nil {
		p.controlOutput = p.session.OpenSendStream(transport.PriorityDefault)
		p.controlOutput.Write(v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: SubscribeID}))
		p.controlOutput.SetWriteObserver(driver.WriteObserverFunc(p.handleWriteEnd))
	}
	if root := p.config.Root; root != "" {
		message = renameBroadcast(message, func(name string) string {
			suffix, _ := v1.CutPrefix(name, root)
			return suffix
		})
	}
	p.buffer = mediawire.AppendMessage(p.buffer[:0], message)
	p.controlOutput.Write(p.buffer)
}

// handleWriteEnd closes the session if the remote side stops a stream, since the node counts its data as delivered.
func (p *Protocol) handleWriteEnd(_ *driver.Stream, err error) {
	if err != nil {
		p.failSession(fmt.Errorf("writing a stream of the media track: %w", err))
	}
}

// renameBroadcast returns message with rename applied to its broadcast, if it has one.
func renameBroadcast(message mediawire.Message, rename func(name string) string) mediawire.Message {
	switch m := message.(type) {
	case media.Query:
		m.Track.Broadcast = rename(m.Track.Broadcast)
		return m
	case media.Request:
		m.Track.Broadcast = rename(m.Track.Broadcast)
		return m
	case media.Offer:
		m.Track.Broadcast = rename(m.Track.Broadcast)
		return m
	case media.Acknowledgement:
		m.Track.Broadcast = rename(m.Track.Broadcast)
		return m
	case mediawire.BindingRequest:
		m.Broadcast = rename(m.Broadcast)
		return m
	case mediawire.Binding:
		m.Broadcast = rename(m.Broadcast)
		return m
	}
	return message
}
