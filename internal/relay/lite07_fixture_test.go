package relay_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// numberedGroupSpan is the distance between the starts of a numberedTrack's groups.
const numberedGroupSpan = numberedFramesPerGroup * numberedTimestampStep

// lite07Client is a plain client of moq-lite-07.
type lite07Client struct {
	*liteClient
	observer *observer

	mutex          sync.Mutex
	announceStream transport.SendStream
	claims         []v1.Discovery // The relay's starts, by ID.
	answers        []string       // The relay's ANNOUNCE_OKs and SYNCEDs.
	isRequested    chan struct{}  // It is closed once the relay's first edit has its answer.
}

func connectLite07(t *testing.T, address string, setup v1.Setup, o *observer) *lite07Client {
	return startLite07(dialLite(t, address, v1.Lite07), setup, o)
}

// startLite07 opens the announce stream first, which a relay must keep while it waits for SETUP.
func startLite07(base *liteClient, setup v1.Setup, o *observer) *lite07Client {
	c := &lite07Client{liteClient: base, observer: o, isRequested: make(chan struct{})}
	var err error
	c.announceStream, err = c.OpenSendStream(c.Context())
	require.NoError(c.t, err)
	_, err = c.announceStream.Write([]byte{v1.StreamAnnounce07})
	require.NoError(c.t, errors.Join(err, c.sendStream(v1.Lite07.AppendSetup([]byte{v1.StreamSetup}, setup))))
	go func() {
		for stream, err := c.AcceptReceiveStream(c.Context()); err == nil; stream, err = c.AcceptReceiveStream(c.Context()) {
			go c.readReceiveStream(stream)
		}
	}()
	return c
}

// parseMessages returns the error of stream, or of parse.
func parseMessages[Message any](stream io.Reader, parse func([]byte, *Message) (int, error), handle func(Message)) error {
	reader := v1.NewBatchReader(stream, 64<<10)
	for consumedBytes := 0; ; {
		data, err := reader.ReadBatch(consumedBytes)
		for consumedBytes = 0; err == nil; {
			var message Message
			var byteCount int
			if byteCount, err = parse(data[consumedBytes:], &message); err == nil {
				consumedBytes += byteCount
				handle(message)
			}
		}
		if !errors.Is(err, v1.ErrIncomplete) {
			return err
		}
	}
}

func (c *lite07Client) readReceiveStream(stream transport.ReceiveStream) {
	switch streamType, err := v1.ReadVarint(stream); {
	case streamType == v1.StreamAnnounce07:
		_ = parseMessages(stream, v1.ParseDiscovery, c.handleDiscovery)
	case streamType == v1.StreamGroup && err == nil:
		if header, err := v1.ReadVersionMessage(v1.Lite07, stream, v1.Lite07.ParseGroup); err == nil {
			read, _ := c.subscriptions.Load(header.SubscribeID)
			read.(func(v1.Group, io.Reader))(header, stream)
		}
	}
}

func (c *lite07Client) handleDiscovery(message v1.Discovery) {
	if message.Type == v1.AnnounceEdit {
		if c.sendDiscovery(v1.Discovery{Type: v1.AnnounceEditOK}); len(message.AddedPrefixes) > 0 {
			close(c.isRequested)
		}
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch message.Type {
	case v1.AnnounceStart:
		c.claims = append(c.claims, message)
		c.observer.recordBatch([]v1.Announce{{Active: true, Suffix: []byte(message.Suffix)}})
	case v1.AnnounceEnd:
		c.observer.recordBatch([]v1.Announce{{Suffix: []byte(c.claims[message.ID].Suffix)}})
	case v1.AnnounceEditOK:
		c.answers = append(c.answers, "OK")
	case v1.AnnounceSynced:
		c.answers = append(c.answers, fmt.Sprintf("prefix %d synced after %d starts", message.ID, len(c.claims)))
	}
}

func (c *lite07Client) sendDiscovery(message v1.Discovery) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, _ = c.announceStream.Write(v1.AppendDiscovery(nil, &message))
}

func (c *lite07Client) sendClaim(name, identity string) {
	select {
	case <-c.isRequested:
		c.sendDiscovery(v1.Discovery{Type: v1.AnnounceStart, Suffix: name, Identity: v1.Identity{Text: identity}})
	case <-c.Context().Done():
	}
}

func (c *lite07Client) editPrefixes(removedIDs []uint64, added ...string) {
	c.sendDiscovery(v1.Discovery{Type: v1.AnnounceEdit, RemovedIDs: removedIDs, AddedPrefixes: added})
}

// serveTrack answers each request for any name with track.
func (c *lite07Client) serveTrack(track *numberedTrack) {
	hasStart := make(chan struct{}, 100)
	for stream, err := c.AcceptStream(c.Context()); err == nil; stream, err = c.AcceptStream(c.Context()) {
		go func() {
			switch streamType, _ := v1.ReadVarint(stream); streamType {
			case v1.StreamTrack:
				<-hasStart // See liteClient.servePublication.
				_, _ = stream.Write(v1.Lite07.AppendTrackInfo(nil, v1.TrackInfo{MaxAgeMilliseconds: v1.Unlimited, Timescale: numberedTimescale}))
				_ = stream.Close()
			case v1.StreamSubscribe:
				c.serveRanges(stream, track, hasStart)
			default:
				transport.ResetStream(stream, transport.CodeNotSupported)
			}
		}()
	}
}

func (c *lite07Client) serveRanges(stream transport.Stream, track *numberedTrack, hasStart chan struct{}) {
	request, _ := v1.ReadVersionMessage(v1.Lite07, stream, v1.ParseRangeSubscribe)
	end := uint64(track.frameCount.Load() * numberedTimestampStep)
	_, _ = stream.Write(v1.AppendRangeResponse(nil, v1.RangeResponse{Type: v1.RangeStart, Start: end}))
	hasStart <- struct{}{}
	err := track.produceGroups(c.Context(), func(firstNumber int) error {
		end = uint64(firstNumber*numberedTimestampStep + numberedGroupSpan)
		data := v1.Lite07.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID, Sequence: end - numberedGroupSpan})
		for index := range numberedFramesPerGroup {
			payload := strconv.Itoa(firstNumber + index)
			data = append(v1.FrameLayout{HasDelta: index > 0}.AppendHeader(data, v1.FrameHeader{PayloadBytes: uint64(len(payload)), Delta: numberedTimestampStep}), payload...)
		}
		_ = c.sendStream(v1.FrameLayout{}.AppendHeader(data, v1.FrameHeader{IsGroupEnd: true, Delta: numberedTimestampStep}))
		_, err := stream.Write(nil)
		return err
	})
	if err == nil {
		_, _ = stream.Write(v1.AppendRangeResponse(nil, v1.RangeResponse{Type: v1.RangeEnd, End: end}))
		_, _ = io.Copy(io.Discard, stream)
		_ = stream.Close()
	}
}

func (c *lite07Client) queryTarget(name string, identity v1.Identity) (v1.TrackInfo, error) {
	target := v1.Target{TrackRequest: v1.TrackRequest{Broadcast: name, Track: numberedTrackName}, Identity: identity}
	return v1.ReadVersionMessage(v1.Lite07, openScriptedStream(c.t, c, v1.AppendTarget([]byte{v1.StreamTrack}, target)), v1.Lite07.ParseTrackInfo)
}

// readTimedFrames returns the end of the span, or 0 without GROUP_END.
func readTimedFrames(header v1.Group, stream io.Reader, timescale uint64, viewer *numberedViewer) (end uint64) {
	for index, timestamp := 0, header.Sequence; ; index++ {
		length, err := moqt.ReadVarint(stream)
		if err != nil {
			return 0
		}
		if index > 0 && timescale > 0 || length == 0 {
			delta, _ := moqt.ReadVarint(stream)
			timestamp += delta
		}
		if length == 0 {
			_, _ = io.Copy(io.Discard, stream)
			return timestamp
		}
		payload := make([]byte, length-1)
		if _, err = io.ReadFull(stream, payload); err == nil {
			viewer.recordFrame(payload, float64(timestamp)/float64(max(timescale, 1)))
		}
	}
}

// viewTrack pins the latest identity of name. It sends its FIN, which the relay answers, only once it has an account of each number up to SUBSCRIBE_END.
func (c *lite07Client) viewTrack(name string, viewer *numberedViewer) {
	request := v1.RangeSubscribe{ID: c.subscribeID.Add(1), Ranges: []v1.Range{{Start: v1.Anchor{Type: v1.AnchorLive, MaxAgeMilliseconds: v1.Unlimited}}}}
	request.TrackRequest = v1.TrackRequest{Broadcast: name, Track: numberedTrackName}
	c.mutex.Lock()
	for _, claim := range c.claims {
		if claim.Suffix == name {
			request.Identity = claim.Identity
		}
	}
	c.mutex.Unlock()
	info, err := c.queryTarget(name, request.Identity)
	require.NoError(c.t, err)
	account := &spanAccount{}
	c.subscriptions.Store(request.ID, func(header v1.Group, frames io.Reader) {
		account.addSpan(header.Sequence, readTimedFrames(header, frames, info.Timescale, viewer))
	})
	stream := openScriptedStream(c.t, c, v1.AppendRangeSubscribe([]byte{v1.StreamSubscribe}, request))
	clearDeadline(stream)
	go func() {
		var start uint64
		viewer.recordEnd(parseMessages(stream, v1.ParseRangeResponse, func(response v1.RangeResponse) {
			switch response.Type {
			case v1.RangeStart:
				start = response.Start
			case v1.RangeEnd:
				go func() {
					account.waitForSpan(c.Context(), start, response.End)
					_ = stream.Close()
				}()
			default:
				account.addSpan(response.Start, response.End)
			}
		}))
	}()
}

// spanAccount has the numbers that groups and responses have accounted for.
type spanAccount struct {
	mutex sync.Mutex
	spans media.RangeSet
}

func (a *spanAccount) addSpan(start, end uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.spans.Add(media.Range{Start: media.Position{Group: start}, End: media.Position{Group: max(end, start+1)}})
}

func (a *spanAccount) waitForSpan(ctx context.Context, start, end uint64) {
	isCovered := func() bool {
		return a.spans.Covers(media.Range{Start: media.Position{Group: start}, End: media.Position{Group: end}})
	}
	for !readLocked(&a.mutex, isCovered) && ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
}

var lite07Version = clientVersion{
	hasTimestamps: true,
	publish: func(t *testing.T, address, name string, track *numberedTrack) (leave, kill func()) {
		c := connectLite07(t, address, v1.Setup{}, nil)
		go c.serveTrack(track)
		c.sendClaim(name, "camera")
		return func() { c.sendDiscovery(v1.Discovery{Type: v1.AnnounceEnd}) }, c.killSession
	},
	connectViewer: func(t *testing.T, address string, o *observer) func(string, *numberedViewer) {
		c := connectLite07(t, address, v1.Setup{}, o)
		c.editPrefixes(nil, "")
		return c.viewTrack
	},
}
