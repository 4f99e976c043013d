package relay_test

import (
	"cmp"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wire/announceid"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// liteClient is a plain client of moq-lite on raw QUIC.
type liteClient struct {
	transport.Session
	t       *testing.T
	version v1.Version
	conn    *quic.Conn
	socket  *faultySocket
	hopID   uint64

	subscriptions sync.Map // From an ID to the function that reads a group stream.
	subscribeID   atomic.Uint64
	acceptOnce    sync.Once
}

// dialLite sends no SETUP.
func dialLite(t *testing.T, address string, version v1.Version) *liteClient {
	t.Helper()
	udpConn := listenOnNewHost(t)
	c, tlsConfig := &liteClient{t: t, version: version, socket: &faultySocket{PacketConn: udpConn}}, unverifiedTLS.Clone()
	tlsConfig.NextProtos = []string{map[v1.Version]string{v1.Lite04: transport.ProtocolV1, v1.Lite05: transport.ProtocolLite05, v1.Lite06: transport.ProtocolLite06, v1.Lite07: transport.ProtocolLite07}[version]}
	remoteAddress, err := net.ResolveUDPAddr("udp", address)
	require.NoError(t, err)
	c.conn, err = quic.Dial(t.Context(), c.socket, remoteAddress, tlsConfig, &quic.Config{MaxIncomingUniStreams: 1000, EnableDatagrams: true})
	require.NoError(t, err)
	c.Session = clientquic.NewSession(c.conn)
	t.Cleanup(func() {
		c.Close(transport.CodeCancelled, "")
		_ = udpConn.Close()
	})
	return c
}

func connectLite(t *testing.T, address string, version v1.Version, setup v1.Setup) *liteClient {
	t.Helper()
	c := dialLite(t, address, version)
	if c.hopID = setup.HopID; version > v1.Lite04 {
		require.NoError(t, c.sendStream(version.AppendSetup([]byte{v1.StreamSetup}, setup)))
	}
	return c
}

func (c *liteClient) sendStream(data []byte) error {
	stream, err := c.OpenSendStream(c.Context())
	if err != nil {
		return err
	}
	_, err = stream.Write(data)
	return errors.Join(err, stream.Close())
}

func (c *liteClient) killSession() { c.socket.applyChange(func() { c.socket.isSilent = true }) }

// appendNumberedFrames appends the frames of a numberedTrack from firstNumber to the end of its group.
func (c *liteClient) appendNumberedFrames(buffer []byte, firstNumber int) []byte {
	delta := firstNumber * numberedTimestampStep
	for number := firstNumber; number == firstNumber || number%numberedFramesPerGroup != 0; number++ {
		if c.version > v1.Lite04 {
			buffer, delta = v1.AppendTimestampDelta(buffer, int64(delta)), numberedTimestampStep
		}
		buffer = v1.AppendFrame(buffer, []byte(strconv.Itoa(number)))
	}
	return buffer
}

// servePublication answers all requests of the relay for one name. It returns the function that ends that.
func (c *liteClient) servePublication(name string, track *numberedTrack) (leave func()) {
	hasLeft, hasOK := make(chan struct{}), make(chan struct{}, 100)
	go func() {
		for stream, err := c.AcceptStream(c.Context()); err == nil; stream, err = c.AcceptStream(c.Context()) {
			go func() {
				switch streamType, _ := v1.ReadVarint(stream); streamType {
				case v1.StreamAnnounce:
					c.serveAnnouncement(stream, name, hasLeft)
				case v1.StreamSubscribe:
					c.serveSubscription(stream, track, hasOK)
				case v1.StreamTrack:
					if request, _ := v1.ReadMessage(stream, v1.ParseTrackRequest); request.Track != numberedTrackName {
						transport.ResetStream(stream, streamCodeNotFound)
						return
					}
					<-hasOK // After a stall between the two answers, the relay would take the track for one without groups.
					_, _ = stream.Write(c.version.AppendTrackInfo(nil, v1.TrackInfo{Priority: 7, MaxAgeMilliseconds: 30_000, Timescale: numberedTimescale}))
					_ = stream.Close()
				case v1.StreamFetch:
					request, _ := v1.ReadMessage(stream, c.version.ParseFetch)
					_, _ = stream.Write(c.appendNumberedFrames(nil, int(request.Sequence*numberedFramesPerGroup+request.StartFrame)))
					_ = stream.Close()
				}
			}()
		}
	}()
	return func() { close(hasLeft) }
}

func (c *liteClient) serveAnnouncement(stream transport.Stream, name string, hasLeft chan struct{}) {
	request, _ := v1.ReadMessage(stream, c.version.ParseAnnounceRequest)
	suffix, _ := v1.CutPrefix(name, request.Prefix)
	start, end := v1.AppendAnnounce(nil, true, []byte(suffix), []uint64{c.hopID}), v1.AppendAnnounce(nil, false, []byte(suffix), nil)
	switch ok := v1.AppendAnnounceOK(nil, v1.AnnounceOK{HopID: c.hopID, ActiveCount: 1}); c.version {
	case v1.Lite04:
	case v1.Lite05:
		start = v1.AppendAnnounce(ok, true, []byte(suffix), nil)
	case v1.Lite06:
		start, end = v1.AppendAnnounceStart(ok, suffix, nil), v1.AppendAnnounceEnd(nil, 0)
	}
	_, _ = stream.Write(start)
	select {
	case <-hasLeft:
		_, _ = stream.Write(end)
	case <-c.Context().Done():
	}
}

func (c *liteClient) serveSubscription(stream transport.Stream, track *numberedTrack, hasOK chan struct{}) {
	request, _ := v1.ReadMessage(stream, c.version.ParseSubscribe)
	if request.Track != numberedTrackName {
		transport.ResetStream(stream, streamCodeNotFound)
		return
	}
	endGroup := uint64(track.frameCount.Load() / numberedFramesPerGroup)
	_, _ = stream.Write(c.version.AppendSubscribeOK(nil, v1.Options{StartGroup: endGroup + 1}))
	hasOK <- struct{}{}
	err := track.produceGroups(c.Context(), func(firstNumber int) error {
		if _, err := stream.Write(nil); err != nil {
			return err
		}
		endGroup = uint64(firstNumber/numberedFramesPerGroup + 1)
		_ = c.sendStream(c.appendNumberedFrames(c.version.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID, Sequence: endGroup - 1}), firstNumber))
		return nil
	})
	if err == nil && c.version > v1.Lite04 {
		_, _ = stream.Write(v1.AppendSubscribeEnd(nil, endGroup))
	}
	_ = stream.Close()
}

// watchPrefix passes the announcements to o as those of moq-lite-04.
func (c *liteClient) watchPrefix(prefix string, o *observer) {
	stream := openScriptedStream(c.t, c, c.version.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{Prefix: prefix}))
	clearDeadline(stream)
	go func() {
		ids := announceid.Decoder{Version: c.version}
		var message v1.Announce
		var consumedBytes int
		reader := v1.NewBatchReader(stream, 64<<10)
		for data, err := reader.ReadBatch(0); err == nil; data, err = reader.ReadBatch(consumedBytes) {
			for consumedBytes = 0; ; {
				change, byteCount, err := ids.ParseMessage(data[consumedBytes:], &message)
				if consumedBytes += byteCount; err != nil {
					break
				} else if change == announceid.ChangeNone {
					continue
				}
				if o.recordBatch([]v1.Announce{message}); message.Active {
					ids.FinishStart(&message, true)
				}
			}
		}
	}()
}

func clearDeadline(stream transport.ReceiveStream) { _ = stream.SetReadDeadline(time.Time{}) }

func (c *liteClient) queryTrack(name, trackName string) (v1.TrackInfo, error) {
	stream := openScriptedStream(c.t, c, v1.AppendTrackRequest([]byte{v1.StreamTrack}, v1.TrackRequest{Broadcast: name, Track: trackName}))
	return v1.ReadMessage(stream, c.version.ParseTrackInfo)
}

// readFrames returns io.EOF after the last one.
func (c *liteClient) readFrames(stream io.Reader, handleFrame func(payload []byte, timestamp int64)) error {
	var timestamp int64
	for {
		if c.version > v1.Lite04 {
			encoded, err := v1.ReadVarint(stream)
			if err != nil {
				return err
			}
			delta, _, _ := v1.ParseTimestampDelta(v1.AppendVarint(nil, encoded))
			timestamp += delta
		}
		payload, err := v1.ReadFrame(stream, 1<<20)
		if err != nil {
			return err
		}
		handleFrame(payload, timestamp)
	}
}

// sendSubscribe passes each group stream to readGroup, in a goroutine of its own.
func (c *liteClient) sendSubscribe(name string, options v1.Options, readGroup func(v1.Group, io.Reader)) scriptedStream {
	c.acceptOnce.Do(func() {
		go func() {
			for stream, err := c.AcceptReceiveStream(c.Context()); err == nil; stream, err = c.AcceptReceiveStream(c.Context()) {
				go func() {
					streamType, _ := v1.ReadVarint(stream)
					if header, err := v1.ReadMessage(stream, c.version.ParseGroup); err == nil && streamType == v1.StreamGroup {
						read, _ := c.subscriptions.Load(header.SubscribeID)
						read.(func(v1.Group, io.Reader))(header, stream)
					}
				}()
			}
		}()
	})
	request := v1.Subscribe{ID: c.subscribeID.Add(1), Broadcast: name, Track: numberedTrackName, Options: options}
	c.subscriptions.Store(request.ID, readGroup)
	return openScriptedStream(c.t, c, c.version.AppendSubscribe([]byte{v1.StreamSubscribe}, request))
}

// readResponses returns those up to the end of stream, and io.EOF for FIN.
func (c *liteClient) readResponses(stream io.Reader) (responses []v1.SubscribeResponse, err error) {
	data, err := io.ReadAll(stream)
	for err == nil && len(data) > 0 {
		var response v1.SubscribeResponse
		var byteCount int
		byteCount, err = c.version.ParseSubscribeResponse(data, &response)
		responses, data = append(responses, response), data[byteCount:]
	}
	return responses, cmp.Or(err, io.EOF)
}

// viewTrack subscribes as moq-cli does, after the answer to TRACK.
func (c *liteClient) viewTrack(name string, viewer *numberedViewer) {
	info := v1.TrackInfo{Timescale: 1}
	if c.version > v1.Lite04 {
		var err error
		info, err = c.queryTrack(name, numberedTrackName)
		require.NoError(c.t, err)
	}
	var groups sync.RWMutex // Each open group holds a read lock.
	stream := c.sendSubscribe(name, v1.Options{}, func(_ v1.Group, frames io.Reader) {
		groups.RLock()
		defer groups.RUnlock()
		_ = c.readFrames(frames, func(payload []byte, timestamp int64) {
			viewer.recordFrame(payload, float64(timestamp)/float64(info.Timescale))
		})
	})
	clearDeadline(stream)
	go func() {
		responses, err := c.readResponses(stream)
		isEnd := func(response v1.SubscribeResponse) bool { return response.Type == v1.ResponseEnd }
		if c.version > v1.Lite04 && errors.Is(err, io.EOF) && !slices.ContainsFunc(responses, isEnd) {
			err = errors.New("FIN has no SUBSCRIBE_END before it")
		}
		groups.Lock()
		defer groups.Unlock()
		viewer.recordEnd(err)
	}()
}

func makeLiteVersion(version v1.Version) clientVersion {
	return clientVersion{
		hasTimestamps: version > v1.Lite04,
		publish: func(t *testing.T, address, name string, track *numberedTrack) (leave, kill func()) {
			c := connectLite(t, address, version, v1.Setup{HopID: 1000 + uint64(version)})
			return c.servePublication(name, track), c.killSession
		},
		connectViewer: func(t *testing.T, address string, o *observer) func(string, *numberedViewer) {
			c := connectLite(t, address, version, v1.Setup{})
			c.watchPrefix("", o)
			return c.viewTrack
		},
	}
}

// The codes of moq-lite-06 that the tests expect.
const (
	sessionCodeUnauthorized      = 0x2
	sessionCodeProtocolViolation = 0x3
	streamCodeMalformed          = 0x12
	streamCodeNotFound           = 0x33
	streamCodeUnroutable         = 0x36
	streamCodeUnauthorized       = 0x3b
)
