package relay

import (
	"bytes"
	"sync/atomic"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/litedriver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/announceid"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxQueuedDatagrams of a session may wait for the media loop.
const maxQueuedDatagrams = 256

// readClientRequest serves the stream types that only clients open. It reports false for any other.
func (p *liteProtocol) readClientRequest(stream transport.Stream, streamType uint64) (isKnown bool, err error) {
	hasTrackStream := p.version > v1.Lite04
	switch {
	case streamType == v1.StreamProbe:
		p.serveProbe(stream)
	case !hasTrackStream && (streamType == v1.StreamLeasedAnnounce || streamType == v1.StreamLeasedIDs):
		err = p.serveLeasedAnnouncements(stream, streamType == v1.StreamLeasedIDs)
	case hasTrackStream && streamType == v1.StreamTrack:
		var request v1.TrackRequest
		if request, err = v1.ReadMessage(stream, v1.ParseTrackRequest); err == nil {
			p.serveTrackRequest(stream, &request, func(adapter litedriver.Protocol, adopted *driver.Stream) { adapter.HandleTrack(adopted, request) })
		}
	case hasTrackStream && streamType == v1.StreamFetch:
		var request v1.Fetch
		if request, err = v1.ReadMessage(stream, p.version.ParseFetch); err == nil {
			stream.SetPriority(transport.PriorityMedia)
			p.serveTrackRequest(stream, &request.TrackRequest, func(adapter litedriver.Protocol, adopted *driver.Stream) { adapter.HandleFetch(adopted, request) })
		}
	default:
		return false, nil
	}
	return true, err
}

func (p *liteProtocol) handleSubscribe(stream transport.Stream, request v1.Subscribe) {
	target := v1.TrackRequest{Broadcast: request.Broadcast, Track: request.Track}
	p.serveTrackRequest(stream, &target, func(adapter litedriver.Protocol, adopted *driver.Stream) {
		request.Broadcast = target.Broadcast
		adapter.HandleSubscribe(adopted, request)
	})
}

// serveTrackRequest makes target absolute and calls handle on the media loop, or resets stream.
func (p *liteProtocol) serveTrackRequest(stream transport.Stream, target *v1.TrackRequest, handle func(litedriver.Protocol, *driver.Stream)) {
	clearReadDeadline(stream)
	code, isAdmitted := p.admitSubscription(stream, target.Broadcast, target.Track, func(name string) {
		target.Broadcast = name
		p.media.AddRequest(stream, func(adopted *driver.Stream) { handle(adopted.GetProtocol().(litedriver.Protocol), adopted) })
	})
	if !isAdmitted {
		transport.ResetStream(stream, code)
	}
}

func (p *liteProtocol) handleAnnounceRequest(stream transport.Stream, request v1.AnnounceRequest) {
	watch := watchRequest{AnnounceRequest: request}
	if p.version == v1.Lite06 {
		watch.ExcludeHop = p.hopID
	}
	if p.version > v1.Lite04 {
		watch.codec = &liteWatchCodec{announceid.Encoder{Version: p.version}, p.relay.id}
	}
	p.serveLiteAnnouncements(stream, watch)
}

func (c *client) serveLiteAnnouncements(stream transport.Stream, request watchRequest) {
	if code, isAdmitted := c.serveAnnouncements(stream, request); !isAdmitted {
		transport.ResetStream(stream, code)
	}
}

// liteWatchCodec is the watchCodec of the versions with ANNOUNCE_OK.
type liteWatchCodec struct {
	ids     announceid.Encoder
	relayID uint64
}

func (c *liteWatchCodec) newEncoder(suffixPrefix string) announce.Encoder {
	return c.ids.NewSource(suffixPrefix)
}

func (c *liteWatchCodec) finishOutput(output []byte, isScanning bool) []byte {
	return c.ids.PrependOK(output, c.relayID, isScanning)
}

func (*liteWatchCodec) handleInput(data []byte) (consumedBytes int, err error) {
	if len(data) > 0 {
		return 0, v1.ErrMalformed
	}
	return 0, nil
}

func (c *client) readReceiveStream(stream transport.ReceiveStream, streamType uint64) (readBody func()) {
	if streamType == v1.StreamGroup {
		_, readBody = c.readGroupHeader(stream)
	} else if streamType == v1.StreamSetup && c.version > v1.Lite04 {
		c.closeSession(v1.ErrSecondSetup)
	}
	return readBody
}

// acceptDatagrams drops a datagram while the media loop is behind, as the network may.
func (p *liteProtocol) acceptDatagrams() {
	var queuedCount atomic.Int32
	p.conn.SetDatagramHandler(func(data []byte) {
		if queuedCount.Load() < maxQueuedDatagrams {
			queuedCount.Add(1)
			copied := bytes.Clone(data)
			p.media.GetLoop().Post(func() {
				if queuedCount.Add(-1); !p.media.IsClosed() {
					p.media.GetProtocol().(litedriver.Protocol).HandleDatagram(copied)
				}
			})
		}
	})
}
