package quic

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// connectWithDatagrams returns a pair whose dialer appends each datagram to received.
func connectWithDatagrams(t *testing.T) (p *connectionPair, received *[][]byte) {
	p, received = connectClient(t, time.Millisecond), &[][]byte{}
	p.dialer.hasExtensions, p.listener.peer.maxDatagramFrameBytes = true, maxDatagramFrameBytes
	p.dialer.SetDatagramHandler(func(payload []byte) { *received = append(*received, bytes.Clone(payload)) })
	return p, received
}

func TestDatagramsUpToTheLimitArriveInOrder(t *testing.T) {
	p, received := connectWithDatagrams(t)
	largest := bytes.Repeat([]byte{7}, p.listener.GetMaxDatagramPayload())
	require.ErrorIs(t, p.listener.QueueDatagram(largest, []byte{0}), transport.ErrDatagramTooLarge)
	p.injectFrames([]byte{framePadding}) // Its acknowledgement is not due, and leaves no room for largest.
	require.NoError(t, p.listener.QueueDatagram(largest))
	require.NoError(t, p.listener.QueueDatagram([]byte("ab"), []byte("c")))
	require.NoError(t, p.listener.QueueDatagram())
	p.advanceTime(time.Millisecond)
	assert.Equal(t, [][]byte{largest, []byte("abc"), {}}, *received)
}

func TestPeerThatTakesNoDatagramsGetsNone(t *testing.T) {
	p := connectClient(t, time.Millisecond)
	assert.Zero(t, p.listener.GetMaxDatagramPayload())
	assert.ErrorIs(t, p.listener.QueueDatagram(), transport.ErrDatagramTooLarge)
}

func TestLostDatagramIsNotRepeated(t *testing.T) {
	p, received := connectWithDatagrams(t)
	require.NoError(t, p.listener.QueueDatagram([]byte("lost")))
	require.Len(t, takeDatagrams(p.listener, p.now), 1)
	require.NoError(t, p.listener.QueueDatagram([]byte("next")))
	p.advanceTime(time.Second)
	assert.Equal(t, [][]byte{[]byte("next")}, *received)
	assert.Zero(t, p.listener.recovery.bytesInFlight)
}

func TestDatagramsObeyTheWindowAndTheOldestAreDropped(t *testing.T) {
	const datagramCount, payloadBytes = 1000, 1000
	p, received := connectWithDatagrams(t)
	for index := range int64(datagramCount) {
		require.NoError(t, p.listener.QueueDatagram(padPayload(appendVarints(nil, index), payloadBytes)))
	}
	p.advanceTime(time.Millisecond)
	assert.Less(t, len(*received), 40)
	p.advanceTime(time.Second)
	require.Len(t, *received, maxQueuedDatagramBytes/(payloadBytes+datagramLengthBytes))
	assert.EqualValues(t, datagramCount-len(*received), (&decoder{data: (*received)[0]}).readVarint())
}
