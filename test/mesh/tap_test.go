//go:build linux

package mesh_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/lab/scenario"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/peerquic"
)

// direction holds the indexes of a link's sending and receiving relay.
type direction struct{ sender, receiver int }

// capturedStream holds what one side sent on one stream.
type capturedStream struct {
	direction
	isUnidirectional bool
	request          *capturedStream // The opener's side, if this is the other.
	data             []byte
	hasFIN           bool
}

func (c *capturedStream) getRole() streamRole {
	switch {
	case c.isUnidirectional:
		return unidirectional
	case c.request == nil:
		return request
	case slices.Index(c.request.data, 1) == 0:
		return announceResponse
	case hasReportRequest(c.request.data):
		return reportResponse
	}
	return subscribeResponse
}

// tapLauncher puts a proxy between relay A of every link and the link emulator. The proxy
// terminates QUIC on each side with the credentials and the version of the other side's relay.
type tapLauncher struct {
	runner.NativeLauncher
	t        *testing.T
	workload *trace.Trace
	tasks    sync.WaitGroup

	mutex     sync.Mutex                    // Guards the fields below.
	endpoints map[int][2]*peerquic.Endpoint // By link: the one that faces A, and the one that faces B.
	streams   []*capturedStream
}

// GetLinkAddress returns a closed port, so that no packet bypasses a proxy. The emulator learns the real address from its first packet.
func (*tapLauncher) GetLinkAddress(spec runner.RelaySpec) netip.AddrPort {
	return netip.AddrPortFrom(spec.PeerAddress.Addr(), 9)
}

func (l *tapLauncher) BuildCommand(spec runner.RelaySpec) (*exec.Cmd, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	emulatorAddresses := spec.Peers // In the order of the trace's links.
	spec.Peers = nil
	for index, link := range l.workload.Links {
		switch address := emulatorAddresses[min(len(spec.Peers), len(emulatorAddresses)-1)]; spec.Name {
		case l.workload.Relays[link.B].Name:
			spec.Peers = append(spec.Peers, address)
		case l.workload.Relays[link.A].Name:
			if err := l.startProxy(index, spec, address); err != nil {
				return nil, err
			}
			spec.Peers = append(spec.Peers, l.endpoints[index][0].GetLocalAddress().(*net.UDPAddr).AddrPort())
		}
	}
	return l.NativeLauncher.BuildCommand(spec)
}

// startProxy does nothing if the link has one. spec describes the link's relay A.
func (l *tapLauncher) startProxy(linkIndex int, spec runner.RelaySpec, emulatorAddress netip.AddrPort) error {
	endpoints, exists := l.endpoints[linkIndex]
	if exists {
		return nil
	}
	link := l.workload.Links[linkIndex]
	for side, impersonated := range []trace.Relay{l.workload.Relays[link.B], l.workload.Relays[link.A]} {
		pathPrefix := filepath.Join(filepath.Dir(spec.Files.Key), impersonated.Name)
		credentials, err := identity.LoadCredentials(identity.Files{CA: spec.Files.CA, Certificate: pathPrefix + ".crt", Key: pathPrefix + ".key"})
		if err != nil {
			return err
		}
		endpoints[side], err = peerquic.Listen(peerquic.Options{
			Address: netip.AddrPortFrom(spec.PeerAddress.Addr(), 0).String(), Credentials: identity.NewStore(credentials),
			Protocol: []string{1: transport.ProtocolV1, 2: transport.ProtocolV2}[impersonated.Version], Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			return err
		}
	}
	l.endpoints[linkIndex] = endpoints
	l.tasks.Go(func() { l.forwardSessions(endpoints[0], endpoints[1], emulatorAddress, direction{link.A, link.B}) })
	l.tasks.Go(func() { l.forwardSessions(endpoints[1], endpoints[0], spec.PeerAddress, direction{link.B, link.A}) })
	return nil
}

// serveEach passes each result of accept to serve on its own goroutine, until accept fails.
func serveEach[Item any](l *tapLauncher, accept func(context.Context) (Item, error), serve func(Item)) {
	for item, err := accept(l.t.Context()); err == nil; item, err = accept(l.t.Context()) {
		accepted := item
		l.tasks.Go(func() { serve(accepted) })
	}
}

func getErrorCode(err error) transport.ErrorCode {
	coded, _ := errors.AsType[*transport.Error](err)
	return cmp.Or(coded, &transport.Error{Code: transport.CodeTimeout}).Code
}

func (l *tapLauncher) forwardSessions(listener, dialer *peerquic.Endpoint, target netip.AddrPort, forward direction) {
	serveEach(l, listener.Accept, func(accepted transport.PeerSession) {
		dialed, err := dialer.Dial(accepted.Context(), target.String())
		if err != nil {
			accepted.Close(transport.CodeClosed, err.Error())
			return
		}
		assert.Equal(l.t, accepted.GetProtocol(), dialed.GetProtocol())
		l.tasks.Go(func() { l.forwardSession(dialed, accepted, direction{forward.receiver, forward.sender}) })
		l.forwardSession(accepted, dialed, forward)
	})
}

// forwardSession forwards the streams that source opens, and its close.
func (l *tapLauncher) forwardSession(source, target transport.PeerSession, forward direction) {
	l.tasks.Go(func() {
		serveEach(l, source.AcceptReceiveStream, func(input transport.ReceiveStream) {
			if output, err := target.OpenSendStream(source.Context()); err == nil {
				l.forwardStream(input, output, &capturedStream{direction: forward, isUnidirectional: true})
			}
		})
	})
	serveEach(l, source.AcceptStream, func(accepted transport.Stream) {
		if opened, err := target.OpenStream(source.Context()); err == nil {
			request := &capturedStream{direction: forward}
			l.tasks.Go(func() { l.forwardStream(accepted, opened, request) })
			l.forwardStream(opened, accepted, &capturedStream{direction: direction{forward.receiver, forward.sender}, request: request})
		}
	})
	target.Close(getErrorCode(context.Cause(source.Context())), "")
}

func (c *capturedStream) Write(data []byte) (int, error) {
	c.data = append(c.data, data...)
	return len(data), nil
}

func (l *tapLauncher) forwardStream(input transport.ReceiveStream, output transport.SendStream, captured *capturedStream) {
	_, err := io.Copy(io.MultiWriter(captured, output), input)
	if reset, isReset := errors.AsType[*transport.Error](err); err == nil {
		captured.hasFIN = true
		_ = output.Close()
	} else if isReset && !reset.IsSession {
		input.CancelRead(reset.Code)
		output.CancelWrite(reset.Code)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.streams = append(l.streams, captured)
}

func TestV1RelaysReceiveOnlyStrictV1(t *testing.T) {
	t.Parallel()
	workload, err := scenario.GenerateTrace("testdata/tap.toml", nil)
	require.NoError(t, err)
	tap := &tapLauncher{
		NativeLauncher: runner.NativeLauncher{Binary: binaryPath, LogLevel: "info"}, t: t, workload: workload,
		endpoints: map[int][2]*peerquic.Endpoint{},
	}
	err = runner.RunTrace(t.Context(), workload, runner.Options{
		OutputDirectory: t.TempDir(), Launchers: map[int]runner.Launcher{1: tap, 2: tap}, Progress: t.Output(), ReadyTimeout: waitTimeout,
		BuildWorkerCommand: func(kind string) *exec.Cmd { return exec.Command(binaryPath, "lab", "worker", kind) },
		Frames:             runner.FrameOptions{Bytes: 64, Interval: 200 * time.Millisecond, GroupSize: 5},
	})
	for _, endpoints := range tap.endpoints {
		err = errors.Join(err, endpoints[0].Close(), endpoints[1].Close())
	}
	tap.tasks.Wait()
	require.NoError(t, err)

	isV1 := func(link direction) bool {
		return workload.Relays[link.sender].Version == 1 || workload.Relays[link.receiver].Version == 1
	}
	frameCounts, countsBySenderVersion := map[direction]int{}, map[int]map[string]int{1: {}, 2: {}}
	refusedV2Count := 0
	for _, stream := range tap.streams {
		counts := map[string]int{}
		err := decodeStream(stream.getRole(), stream.data, stream.hasFIN, counts)
		if !isV1(stream.direction) {
			if err != nil {
				refusedV2Count++
			}
			continue
		}
		require.NoError(t, err, "direction %+v, role %d, data %.64x, request %.64x", stream.direction, stream.getRole(), stream.data, cmp.Or(stream.request, stream).data)
		frameCounts[stream.direction] += counts["frame"]
		for description, count := range counts {
			countsBySenderVersion[workload.Relays[stream.sender].Version][description] += count
		}
	}
	t.Logf("messages on v1 links, by the sender's version: %v", countsBySenderVersion)
	require.Positive(t, refusedV2Count, "the decoder must refuse the streams of v2 links")
	for _, link := range workload.Links {
		for _, tapped := range []direction{{link.A, link.B}, {link.B, link.A}} {
			require.Equal(t, isV1(tapped), frameCounts[tapped] > 0, "heartbeats in direction %+v", tapped)
		}
	}
	for _, counts := range countsBySenderVersion {
		for _, description := range []string{"announce request", "active", "ended with hop count 0", "ended with hop count 1", "subscribe", "options", "group"} {
			require.Positive(t, counts[description], description)
		}
	}
}
