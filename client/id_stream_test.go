package client

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// sendFreshLease reports that the publishers of relayID were heard at the client's first clock reading on stream.
func (r *scriptedRelay) sendFreshLease(stream transport.Stream) {
	r.send(stream, v1.AppendLeaseReport(nil, v1.LeaseReport{Leases: []v1.Lease{{OriginID: relayID}}}))
}

// acceptWatchStreams returns the streamCount next announce streams, by type.
func (r *scriptedRelay) acceptWatchStreams(streamCount int) map[uint64]transport.Stream {
	streams := map[uint64]transport.Stream{}
	for len(streams) < streamCount {
		stream, streamType := r.acceptStream(false)
		streams[streamType] = stream
	}
	for _, stream := range streams {
		r.sendFreshLease(stream)
	}
	return streams
}

func TestStartDoesNotFollowItsEndFromTheIDStream(t *testing.T) {
	runWithProtocol(t, transport.ProtocolClient, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		var table [][]byte
		for index := range minIDStreamEntries {
			table = append(table, encodeActive(strconv.Itoa(index), firstID+uint64(index)))
		}
		relay.send(relay.acceptWatchStreams(1)[v1.StreamLeasedAnnounce], table...)
		require.Len(t, events.takeItems(), minIDStreamEntries)

		relay.restartAfter(0)
		streams := relay.acceptWatchStreams(2)
		relay.send(streams[v1.StreamLeasedIDs], v1.AppendIDLists(nil, []v1.OriginAndID{{OriginID: relayID, ID: firstID}}), encodeEnded("0"))
		require.Equal(t, []Event{{"0", false, firstID}}, events.takeItems())
		relay.send(streams[v1.StreamLeasedAnnounce], table...)
		relay.sendFreshLease(streams[v1.StreamLeasedAnnounce])
		relay.send(streams[v1.StreamLeasedAnnounce], encodeEnded("0"))
		assert.Empty(t, events.takeItems())

		relay.send(streams[v1.StreamLeasedAnnounce], encodeActive("0", firstID+minIDStreamEntries))
		report := v1.LeaseReport{ClientMilliseconds: uint64(time.Second.Milliseconds()), Leases: []v1.Lease{{OriginID: relayID}}}
		relay.send(streams[v1.StreamLeasedAnnounce], v1.AppendLeaseReport(nil, report))
		assert.Equal(t, []Event{{"0", true, firstID + minIDStreamEntries}}, events.takeItems(), "a publisher that was heard after the end")
	})
}
