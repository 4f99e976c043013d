//go:build linux

package sessions_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// sessionInputs go up to a limit of one session, or beyond it. Their senders ignore errors, since the relay may close the session.
var sessionInputs = []struct {
	name, defaultTransports string
	// prepareSession returns the function that sends the input. It returns at the latest when the session has ended.
	prepareSession func(ctx context.Context, session transport.Session) (send func())
	prepareRelay   func(t *testing.T, address string)
	// exceedsMemory marks an input that the relay would hold in full, so that it has to close sessions.
	exceedsMemory bool
}{
	{"streams", "raw QUIC, WebTransport", openAllStreams, nil, false},
	{"unread data", "raw QUIC, WebTransport, WebSocket", fillReceiveWindow, nil, true},
	{"one byte per stream", "", sendRequests(func(int) []byte { return []byte{v1.StreamSubscribe} }), nil, false},
	{"incomplete messages", "", sendRequests(func(int) []byte { return v1.AppendVarint([]byte{v1.StreamSubscribe}, v1.MaxMessageBytes) }), nil, false},
	{"watchers", "", sendRequests(func(index int) []byte { return encodeAnnounceRequest(strconv.Itoa(index)) }), nil, false},
	{"unread announcements", "raw QUIC", sendRequests(func(int) []byte { return encodeAnnounceRequest("") }), publishBroadcasts(10_000, 0), false},
	{"subscriptions", "", sendRequests(encodeSubscribe), publishBroadcasts(1, 100), false},
	{"unread frames", "", sendRequests(encodeSubscribe), publishBroadcasts(1, 0x4000), false},
	{"names", "raw QUIC", announceNames, nil, false},
	{"largest frames", "", sendLargestFrames, nil, false},
}

// openAllStreams opens the streams of both kinds without sending anything. A write to the last ones then opens all at the relay.
func openAllStreams(ctx context.Context, session transport.Session) (send func()) {
	lastStreams := []transport.SendStream{openLastStream(ctx, session.OpenStream), openLastStream(ctx, session.OpenSendStream)}
	return func() {
		for _, stream := range lastStreams {
			if stream != nil {
				_, _ = stream.Write([]byte{v1.StreamSubscribe})
			}
		}
	}
}

func openLastStream[Stream any](ctx context.Context, open func(context.Context) (Stream, error)) (last Stream) {
	for {
		timeout := time.Millisecond
		if any(last) == nil { // The first credit may still be in flight.
			timeout = time.Second
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		stream, err := open(ctx)
		if cancel(); err != nil {
			return last
		}
		last = stream
	}
}

// fillReceiveWindow sends groups that the relay does not read, since the session publishes nothing.
func fillReceiveWindow(ctx context.Context, session transport.Session) (send func()) {
	payload := make([]byte, 256<<10)
	return func() {
		for stream, err := session.OpenSendStream(ctx); err == nil; stream, err = session.OpenSendStream(ctx) {
			_, _ = stream.Write(payload)
		}
	}
}

// sendRequests sends 1,100 requests, each on a stream of its own, and reads no response.
func sendRequests(encodeRequest func(index int) []byte) func(context.Context, transport.Session) func() {
	return func(ctx context.Context, session transport.Session) func() {
		return func() {
			for index := range 1100 {
				stream, err := session.OpenStream(ctx)
				if err != nil {
					return
				}
				_, _ = stream.Write(encodeRequest(index))
			}
		}
	}
}

func encodeAnnounceRequest(prefix string) []byte {
	return v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{Prefix: prefix})
}

func encodeSubscribe(index int) []byte {
	return v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{ID: uint64(index), Broadcast: formatName(0), Track: strconv.Itoa(index % 100)})
}

func formatName(index int) string { return fmt.Sprintf("source/%0100d", index) }

// publishBroadcasts publishes broadcasts whose tracks have a group of frameBytes each second.
func publishBroadcasts(broadcastCount, frameBytes int) func(t *testing.T, address string) {
	return func(t *testing.T, address string) {
		var names []string
		for index := range broadcastCount {
			names = append(names, formatName(index))
		}
		require.NoError(t, dialClient(t, address).Publish(func(ctx context.Context, track client.TrackWriter) error {
			for ticks := time.Tick(time.Second); ctx.Err() == nil && track.WriteFrame(make([]byte, frameBytes)) == nil; <-ticks {
				track.FinishGroup()
			}
			return nil
		}, names...))
	}
}

// announceNames announces names of the largest size without end.
func announceNames(ctx context.Context, session transport.Session) (send func()) {
	return func() {
		stream, err := session.AcceptStream(ctx)
		for sessionID, index := rand.Uint32(), 0; err == nil; index++ {
			_, err = stream.Write(v1.AppendAnnounce(nil, true, fmt.Appendf(nil, "%010d/%01013d", sessionID, index), nil))
		}
	}
}

// sendLargestFrames subscribes to a broadcast of its own, and sends groups of the largest frame without end.
func sendLargestFrames(ctx context.Context, session transport.Session) (send func()) {
	return func() {
		name := strconv.Itoa(rand.Int())
		announcements, err := session.AcceptStream(ctx)
		if err != nil {
			return
		}
		_, _ = announcements.Write(v1.AppendAnnounce(nil, true, []byte(name), nil))
		time.Sleep(time.Second)
		if request, err := session.OpenStream(ctx); err == nil {
			_, _ = request.Write(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{Broadcast: name, Track: "video"}))
		}
		subscription, err := session.AcceptStream(ctx)
		if err != nil {
			return
		}
		_, _ = v1.ReadVarint(subscription)
		request, _ := v1.ReadMessage(subscription, v1.ParseSubscribe)
		_, _ = subscription.Write(v1.AppendSubscribeOK(nil, request.Options))
		for sequence := uint64(0); ; sequence++ {
			group, err := session.OpenSendStream(ctx)
			if err != nil {
				return
			}
			_, _ = group.Write(v1.AppendVarint(v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID, Sequence: sequence}), client.MaxFrameBytes))
			_, _ = group.Write(largestFrame)
			_ = group.Close()
		}
	}
}

var largestFrame = make([]byte, client.MaxFrameBytes)
