//go:build interop && linux

package moqt

import (
	"context"
	"crypto/tls"
	"io"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// lite07 stands for moq-lite-07 among the drafts of TestCost.
var lite07 = &moqt.Draft{Protocol: transport.ProtocolLite07}

// lite07Session counts the frames, starts and ends that it receives.
type lite07Session struct {
	transport.Session
	relay          *measuredRelay
	announceStream transport.SendStream
	announceIDs    map[string]uint64
}

func (r *measuredRelay) dialLite07(watchedPrefixes ...string) *lite07Session {
	session, err := clientquic.Dial(r.t.Context(), r.address, clientquic.DialOptions{TLS: &tls.Config{InsecureSkipVerify: true}, Protocol: lite07.Protocol})
	require.NoError(r.t, err)
	r.t.Cleanup(func() { session.Close(transport.CodeCancelled, "") })
	s := &lite07Session{Session: session, relay: r, announceIDs: map[string]uint64{}}
	require.NoError(r.t, s.openSendStream(v1.Lite07.AppendSetup([]byte{v1.StreamSetup}, v1.Setup{})).Close())
	edit := v1.AppendDiscovery([]byte{v1.StreamAnnounce07}, &v1.Discovery{Type: v1.AnnounceEdit, AddedPrefixes: watchedPrefixes})
	s.announceStream = s.openSendStream(v1.AppendDiscovery(edit, &v1.Discovery{Type: v1.AnnounceEditOK}))
	go func() {
		for stream, err := s.AcceptReceiveStream(s.Context()); err == nil; stream, err = s.AcceptReceiveStream(s.Context()) {
			go s.countInput(stream)
		}
	}()
	return s
}

func (s *lite07Session) openSendStream(data []byte) transport.SendStream {
	stream, err := s.OpenSendStream(s.Context())
	require.NoError(s.relay.t, err)
	_, err = stream.Write(data)
	require.NoError(s.relay.t, err)
	return stream
}

func (s *lite07Session) countInput(stream io.Reader) {
	streamType, _ := v1.ReadVarint(stream)
	if streamType == v1.StreamGroup {
		_, _ = v1.ReadVersionMessage(v1.Lite07, stream, v1.Lite07.ParseGroup)
	}
	reader, layout := v1.NewBatchReader(stream, 64<<10), v1.FrameLayout{}
	parseItem := func(data []byte) (byteCount int, isCounted bool) {
		if streamType != v1.StreamGroup {
			var message v1.Discovery
			byteCount, _ = v1.ParseDiscovery(data, &message)
			return byteCount, message.Type <= v1.AnnounceEnd
		}
		header, headerBytes := layout.ParseHeader(data)
		if byteCount = headerBytes + int(header.PayloadBytes); headerBytes == 0 || byteCount > len(data) {
			return 0, false
		}
		layout.HasDelta = true
		return byteCount, !header.IsGroupEnd
	}
	var consumedBytes int
	for data, err := reader.ReadBatch(0); err == nil && streamType != v1.StreamSetup; data, err = reader.ReadBatch(consumedBytes) {
		consumedBytes = 0
		for byteCount, isCounted := parseItem(data); byteCount > 0; byteCount, isCounted = parseItem(data[consumedBytes:]) {
			if consumedBytes += byteCount; isCounted {
				s.relay.receivedCount.Add(1)
			}
		}
	}
}

func (s *lite07Session) changeNames(names []string, isActive bool) {
	var messages []byte
	for _, name := range names {
		message := v1.Discovery{Type: v1.AnnounceEnd, ID: s.announceIDs[name]}
		if isActive {
			message, s.announceIDs[name] = v1.Discovery{Suffix: name, Identity: v1.Identity{Text: name}}, uint64(len(s.announceIDs))
		}
		messages = v1.AppendDiscovery(messages, &message)
	}
	_, err := s.announceStream.Write(messages)
	require.NoError(s.relay.t, err)
}

func (s *lite07Session) subscribeTrack(name string) {
	stream, err := s.OpenStream(s.Context())
	require.NoError(s.relay.t, err)
	_, err = stream.Write(v1.AppendRangeSubscribe([]byte{v1.StreamSubscribe}, v1.RangeSubscribe{
		Target: v1.Target{TrackRequest: v1.TrackRequest{Broadcast: name}}, Ranges: []v1.Range{{Start: v1.Anchor{Type: v1.AnchorLive, MaxAgeMilliseconds: v1.Unlimited}}},
	}))
	require.NoError(s.relay.t, err)
}

// serveTrack answers TRACK and SUBSCRIBE. Each frame lasts one unit of time.
func (s *lite07Session) serveTrack(payload []byte, produceFrames func(context.Context, func(number int, isLast bool) error) error) {
	for stream, err := s.AcceptStream(s.Context()); err == nil; stream, err = s.AcceptStream(s.Context()) {
		if streamType, _ := v1.ReadVarint(stream); streamType == v1.StreamTrack {
			_, _ = stream.Write(v1.Lite07.AppendTrackInfo(nil, v1.TrackInfo{Timescale: 30}))
			continue
		}
		request, _ := v1.ReadVersionMessage(v1.Lite07, stream, v1.ParseRangeSubscribe)
		_, _ = stream.Write(v1.AppendRangeResponse(nil, v1.RangeResponse{Type: v1.RangeStart}))
		var group transport.SendStream
		go produceFrames(s.Context(), func(number int, isLast bool) (err error) { //nolint:errcheck // It ends with the session.
			var data []byte
			layout := v1.FrameLayout{HasDelta: group != nil}
			if group == nil {
				if group, err = s.OpenSendStream(s.Context()); err != nil {
					return err
				}
				data = v1.Lite07.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID, Sequence: uint64(number)})
			}
			if data = append(layout.AppendHeader(data, v1.FrameHeader{PayloadBytes: uint64(len(payload)), Delta: 1}), payload...); isLast {
				data = layout.AppendHeader(data, v1.FrameHeader{IsGroupEnd: true, Delta: 1})
				defer func() { _, group = group.Close(), nil }()
			}
			_, err = group.Write(data)
			return err
		})
	}
}
