package relay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var errPathInSetup = errors.New("SETUP has a path, although the session has a URL")

// liteSetup is the start of a client's session.
type liteSetup struct {
	v1.Setup
	announceStream transport.ReceiveStream // That of moq-lite-07 if it has overtaken SETUP, or nil.
}

// readLiteSetup reads the SETUP of moq-lite. After an error it has closed the session.
func readLiteSetup(ctx context.Context, session transport.Session) (setup liteSetup, err error) {
	for version := liteVersions[session.GetProtocol()]; ; {
		var stream transport.ReceiveStream
		if stream, err = session.AcceptReceiveStream(ctx); err != nil {
			break
		}
		deadline, _ := ctx.Deadline()
		_ = stream.SetReadDeadline(deadline)
		streamType, _ := v1.ReadVarint(stream)
		if streamType == v1.StreamAnnounce07 && version == v1.Lite07 && setup.announceStream == nil {
			clearReadDeadline(stream)
			setup.announceStream = stream
			continue
		}
		if streamType == v1.StreamSetup {
			setup.Setup, err = v1.ReadVersionMessage(version, stream, version.ParseSetup)
			go func() { // STOP_SENDING would make the client's FIN fail.
				_, _ = stream.Read(make([]byte, 1))
				stream.CancelRead(transport.CodeCancelled)
			}()
			break
		}
		stream.CancelRead(transport.CodeCancelled)
		if err = ctx.Err(); err != nil {
			break
		}
	}
	if err != nil {
		err = fmt.Errorf("read the SETUP of %s: %w", session.GetProtocol(), err)
		session.Close(getErrorCode(err), err.Error())
	}
	return setup, err
}

// exchangeSetup reports false if it has closed the session. On raw QUIC the listener has read the client's message.
func (p *liteProtocol) exchangeSetup() (setup liteSetup, isOpen bool) {
	defer close(p.hasSetup)
	ctx, cancel := context.WithTimeout(p.session.Context(), p.relay.stallTimeout)
	defer cancel()
	stream, err := p.session.OpenSendStream(ctx)
	if err == nil {
		deadline, _ := ctx.Deadline()
		_ = stream.SetWriteDeadline(deadline)
		own := v1.Setup{ProbeLevel: v1.ProbeLevelReport, HopID: p.relay.id}
		err = writeHeader(stream, p.version.AppendSetup([]byte{v1.StreamSetup}, own), transport.PriorityControl)
		_ = stream.Close() // It fails only if the client has stopped the stream.
	}
	setup, isRead := p.listenerSession.Setup.(liteSetup)
	if err == nil && !isRead {
		if setup, err = readLiteSetup(ctx, p.session); err == nil && setup.Target != "" {
			err = errPathInSetup
		}
	}
	if p.hopID = setup.HopID; err != nil {
		if errors.Is(err, v1.ErrMalformed) || errors.Is(err, errPathInSetup) || errors.Is(ctx.Err(), context.DeadlineExceeded) {
			p.logRefusal("closing a client session", "error", err)
		}
		p.closeWithError(err)
	}
	return setup, err == nil
}

// readReceiveStream refuses the groups of a WebSocket client until it publishes.
func (p *liteProtocol) readReceiveStream(stream transport.ReceiveStream, streamType uint64) (readBody func()) {
	p.inputMutex.Lock()
	isRefused := streamType == v1.StreamGroup && !p.acceptsGroups
	if p.inputMutex.Unlock(); isRefused {
		return nil
	}
	return p.client.readReceiveStream(stream, streamType)
}

// refuseReceiveStreams looks for a second SETUP until the client publishes. It keeps no goroutine while no stream arrives.
func (p *liteProtocol) refuseReceiveStreams() {
	p.inputMutex.Lock()
	defer p.inputMutex.Unlock()
	var streams [1]transport.ReceiveStream
	if p.acceptsGroups || p.conn.TakeReceiveStreams(streams[:], func() { go p.refuseReceiveStreams() }) == 0 {
		return
	}
	go func() {
		_ = streams[0].SetReadDeadline(time.Now().Add(p.relay.stallTimeout))
		if streamType, _ := v1.ReadVarint(streams[0]); streamType == v1.StreamSetup {
			p.closeSession(v1.ErrSecondSetup)
		}
		streams[0].CancelRead(transport.CodeCancelled)
		p.refuseReceiveStreams()
	}()
}
