package driver_test

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/media/litedriver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const linkDelay = 20 * time.Millisecond

// slowSession shares bytesPerSecond equally among its group streams, and like WebTransport has no priorities.
type slowSession struct {
	transport.Session
	bytesPerSecond int
	turn           chan struct{}
}

type slowStream struct {
	transport.SendStream
	session slowSession
}

func (s slowSession) OpenSendStream(ctx context.Context) (transport.SendStream, error) {
	stream, err := s.Session.OpenSendStream(ctx)
	return slowStream{stream, s}, err
}

func (slowStream) SetPriority(transport.Priority) {}

func (s slowStream) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		packet := data[writtenBytes:min(writtenBytes+1200, len(data))]
		s.session.turn <- struct{}{}
		time.Sleep(time.Duration(len(packet)) * time.Second / time.Duration(s.session.bytesPerSecond))
		<-s.session.turn
		_, err = s.SendStream.Write(packet)
		writtenBytes += len(packet)
	}
	return writtenBytes, err
}

// trackShape describes an endless track. A frame starts with its send time.
type trackShape struct {
	frameBytes, groupFrameCount int
	interval                    time.Duration
}

var (
	video       = trackShape{12_900, 30, time.Second / 30}   // 3.1 Mbit/s.
	smallGroups = trackShape{1000, 1, 20 * time.Millisecond} // 400 kbit/s.
	publication = media.Publication{ID: 7, Origin: 1}
)

// directory announces publication under every name. It implements media.Router and lite.Directory.
type directory struct{}

func (directory) FindServed(string) lite.Served                     { return lite.Served{Publication: publication} }
func (directory) FindNextHop(string, media.Publication) media.Route { return media.Route{} }
func (directory) ListPublications(string) []media.Publication       { return nil }

func (directory) FindPublication(string, uint64) (media.Publication, lite.State) {
	return publication, lite.StateAnnounced
}

// serveTrack is a relay's side of a session with a plain moq-lite-04 viewer.
func serveTrack(t *testing.T, shape trackShape, session transport.Session) {
	loop, node := driver.NewLoop(), media.NewNode(media.Config{Router: directory{}, RelayID: publication.Origin}, 0)
	loop.SetMachine(node)
	t.Cleanup(func() {
		loop.Close()
		session.Close(transport.CodeCancelled, "")
		time.Sleep(time.Second) // A slowStream finishes its packet.
	})
	source := node.AddSource(media.SourceConfig{Broadcast: "x"})
	source.AddPublication(publication, nil)
	writer, frameCount := source.StartLog("video", media.WriterConfig{Header: media.LogHeader{ID: 1, HasConsecutiveGroups: true}}), 0
	var timer *driver.Timer
	timer = loop.NewTimer(func() {
		frame := make([]byte, shape.frameBytes)
		binary.BigEndian.PutUint64(frame, uint64(time.Now().UnixNano()))
		assert.NoError(t, writer.AppendObject(&media.Object{Payload: frame}))
		if frameCount++; frameCount%shape.groupFrameCount == 0 {
			writer.FinishGroup()
		}
		timer.SetDeadline(loop.GetTime() + shape.interval)
	})
	timer.SetDeadline(2 * linkDelay)
	attached := loop.Attach(session, driver.SessionConfig{IsClient: true}, func(attached *driver.Session) driver.Protocol {
		return litedriver.New(lite.NewAdapter(node), attached, litedriver.Config{Config: lite.Config{Directory: directory{}}})
	})
	go func() {
		for {
			stream, err := session.AcceptStream(context.Background())
			if err != nil {
				return
			}
			_, _ = v1.ReadVarint(stream) // An error recurs at the next read.
			if request, err := v1.ReadMessage(stream, v1.ParseSubscribe); err == nil {
				attached.AddSubscribe(stream, request)
			}
		}
	}()
}

func sendSubscribe(t *testing.T, session transport.Session, id uint64, options v1.Options) transport.Stream {
	stream, err := session.OpenStream(t.Context())
	require.NoError(t, err)
	_, err = stream.Write(v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{ID: id, Broadcast: "x", Track: "video", Options: options}))
	require.NoError(t, err)
	return stream
}

func readGroups(session transport.Session, readGroup func(header v1.Group, stream io.Reader)) {
	for {
		stream, err := session.AcceptReceiveStream(context.Background())
		if err != nil {
			return
		}
		go func() {
			_, _ = v1.ReadVarint(stream) // An error recurs at the next read.
			if header, err := v1.ReadMessage(stream, v1.ParseGroup); err == nil {
				readGroup(header, stream)
			}
		}()
	}
}

// measureLatencies subscribes to video once per option set, for 20 s, and returns each subscription's frame latencies.
func measureLatencies(t *testing.T, bitsPerSecond int, optionSets ...v1.Options) (latencies [][]time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		link := transporttest.NewLink(t, transporttest.Options{Delay: linkDelay})
		serveTrack(t, video, slowSession{link.Listener, bitsPerSecond / 8, make(chan struct{}, 1)})
		latencies = make([][]time.Duration, len(optionSets))
		for id, options := range optionSets {
			sendSubscribe(t, link.Dialer, uint64(id), options)
		}
		var mutex sync.Mutex
		go readGroups(link.Dialer, func(header v1.Group, stream io.Reader) {
			for frame := make([]byte, 2+12_900); ; {
				if _, err := io.ReadFull(stream, frame); err != nil {
					return
				}
				mutex.Lock()
				latencies[header.SubscribeID] = append(latencies[header.SubscribeID], time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(frame[2:])))))
				mutex.Unlock()
			}
		})
		time.Sleep(20 * time.Second)
	})
	return latencies
}

func countAtMost(latencies []time.Duration, limit time.Duration) (count int) {
	for _, latency := range latencies {
		if latency <= limit {
			count++
		}
	}
	return count
}

// The link carries 387 of the 600 frames.
func TestSlowViewerGetsTheNewestGroupFirst(t *testing.T) {
	require.Greater(t, countAtMost(measureLatencies(t, 2_000_000, v1.Options{})[0], 600*time.Millisecond), 340)
}

func TestOrderedViewerGetsTheOldestGroupUntilItsMaximumLatency(t *testing.T) {
	latencies := measureLatencies(t, 2_000_000, v1.Options{Ordered: true, MaxLatencyMilliseconds: 1500})[0]
	require.Greater(t, countAtMost(latencies, 2700*time.Millisecond), 340)
	require.Equal(t, len(latencies), countAtMost(latencies, 2700*time.Millisecond))
	require.Less(t, countAtMost(latencies, 600*time.Millisecond), 100)
}

func TestHigherPriorityGetsTheBandwidthFirst(t *testing.T) {
	latencies := measureLatencies(t, 4_500_000, v1.Options{Priority: 1}, v1.Options{Priority: 2})
	require.Greater(t, countAtMost(latencies[1], 200*time.Millisecond), 590)
	require.Greater(t, len(latencies[0]), 200)
}

// measureSmallGroupLatencies returns the latencies of the frames that a link of 200 kbit/s delivers in 30 s, about 700 of 1,500.
func measureSmallGroupLatencies(t *testing.T, options v1.Options) (latencies []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		link := transporttest.NewLink(t, transporttest.Options{Delay: linkDelay, BitsPerSecond: 200_000})
		serveTrack(t, smallGroups, link.Listener)
		sendSubscribe(t, link.Dialer, 0, options)
		var mutex sync.Mutex
		go readGroups(link.Dialer, func(_ v1.Group, stream io.Reader) {
			if frame, err := io.ReadAll(stream); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(frame[2:])))))
			}
		})
		time.Sleep(30 * time.Second)
	})
	require.Greater(t, len(latencies), 600)
	return latencies
}

func TestSmallGroupsExpireAtTheMaximumLatency(t *testing.T) {
	latencies := measureSmallGroupLatencies(t, v1.Options{Ordered: true})
	require.Equal(t, len(latencies), countAtMost(latencies, 6*time.Second))
}

func TestNewestSmallGroupGoesFirst(t *testing.T) {
	require.Greater(t, countAtMost(measureSmallGroupLatencies(t, v1.Options{}), 1500*time.Millisecond), 600)
}

func TestSubscriptionWhoseGroupIsNeverReadIsResetAfterTheStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, endlessGroup := transporttest.NewLink(t, transporttest.Options{Delay: linkDelay}), video
		endlessGroup.groupFrameCount = 1 << 30
		serveTrack(t, endlessGroup, link.Listener)
		startTime := time.Now()
		stream := sendSubscribe(t, link.Dialer, 0, v1.Options{})
		require.NoError(t, stream.SetReadDeadline(startTime.Add(driver.StallTimeout+5*time.Second)))
		_, err := io.ReadAll(stream)
		require.Equal(t, &transport.Error{Code: transport.CodeReaderTooSlow, IsRemote: true}, err)
		require.Greater(t, time.Since(startTime), driver.StallTimeout)
	})
}
