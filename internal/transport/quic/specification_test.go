package quic

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/quic-go/quic-go/quicvarint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// RFC 9000, sections 8.2.1 and 9.4.
func TestNewPathIsValidatedAtFullSizeAndOnlyANewHostResetsItsEstimates(t *testing.T) {
	const oldDelay, newRoundTrip = time.Millisecond, 50 * time.Millisecond
	for address, expectedRoundTrip := range map[string]time.Duration{"198.51.100.7:1": newRoundTrip, "192.0.2.1:7": oldDelay} {
		p := connectPair(t, oldDelay)
		output, _ := p.openStream(t, transport.PriorityControl)
		var challengeSizes []int
		for range 10 {
			p.now += newRoundTrip
			require.NoError(t, output.Queue([]byte{0}))
			for _, datagram := range takeDatagrams(p.dialer, p.now) {
				p.listener.HandleDatagram(p.now, datagram, netip.MustParseAddrPort(address))
			}
			isChallenge := p.listener.path.candidate.isPending
			for index, datagram := range takeDatagrams(p.listener, p.now) {
				if isChallenge && index == 0 {
					challengeSizes = append(challengeSizes, len(datagram))
				}
				p.dialer.HandleDatagram(p.now+newRoundTrip, datagram, listenerAddress)
			}
		}
		require.Equal(t, address, p.listener.GetRemoteAddress().String())
		assert.Equal(t, []int{48, MaxDatagramBytes}, challengeSizes)
		assert.InDelta(t, expectedRoundTrip, p.listener.GetMinRoundTrip(), float64(oldDelay))
	}
}

// RFC 9000, section 6.2.
func TestVersionNegotiationEndsADialOnlyWithoutVersion1(t *testing.T) {
	const version2 = 0x6b3343cf
	for _, test := range []struct {
		version       uint32
		isForged      bool
		expectedError error
	}{{version2, false, ErrNoCommonVersion}, {version1, false, nil}, {version2, true, nil}} {
		p := newConnectionPair(t, time.Millisecond)
		header, _ := (&Config{}).ParseHeader(takeDatagrams(p.dialer, 0)[0])
		if test.isForged {
			header.DestinationID[0]++
		}
		packet := appendShortBytes(appendShortBytes([]byte{longHeaderBit, 0, 0, 0, 0}, header.SourceID), header.DestinationID)
		p.dialer.HandleDatagram(0, binary.BigEndian.AppendUint32(packet, test.version), listenerAddress)
		assert.Equal(t, test.expectedError, p.dialer.GetError(), test)
	}
}

// RFC 9001, section 6.
func TestOnlySessionTicketsMayFollowTheHandshake(t *testing.T) {
	ticket, keyUpdate := []byte{tlsNewSessionTicket, 0, 0, 2, 24, 24}, []byte{24, 0, 0, 1, 0}
	p := connectPair(t, time.Millisecond)
	require.NoError(t, p.dialer.handleLateTLSData(4, ticket[4:]))
	require.NoError(t, p.dialer.handleLateTLSData(0, ticket[:4]))
	assert.ErrorContains(t, p.dialer.handleLateTLSData(int64(len(ticket)), keyUpdate), "TLS message type 24")
	p.injectFrames(append([]byte{frameCrypto, 0, byte(len(keyUpdate))}, keyUpdate...))
	assert.ErrorContains(t, p.listener.GetError(), "TLS message type 24")
}

func TestPersistentCongestionRestoresTheMediaWindowOfANewConnection(t *testing.T) {
	p := connectPair(t, 40*time.Millisecond)
	output, input := p.openStream(t, transport.PriorityMedia)
	require.NoError(t, output.Queue(make([]byte, 7<<20)))
	p.advanceTime(400 * time.Millisecond)
	require.Greater(t, p.dialer.recovery.bytesInFlight, 500_000)
	p.listDelays = func(bool) []time.Duration { return nil }
	p.advanceTime(10 * time.Second)
	p.listDelays = nil
	for outageEnd := p.now; p.dialer.GetLastAcknowledgement() < outageEnd; {
		p.advanceTime(time.Millisecond)
	}
	p.advanceTime(p.delay)
	assert.Less(t, p.dialer.recovery.bytesInFlight, 40_000)
	p.advanceTime(10 * time.Second)
	assert.Equal(t, 7<<20, getUnreadBytes(input))
}

func TestMemoryIsBoundedByTheDataThatHasArrived(t *testing.T) {
	p := connectPair(t, time.Millisecond)
	var payload []byte
	for _, id := range []uint64{(MaxStreamCount - 1) << 2, (MaxStreamCount-1)<<2 | 2, 0, 2} {
		payload = append(quicvarint.Append(quicvarint.Append(append(payload, frameStream|streamOffsetBit|streamLengthBit), id), streamWindow-1), 1, 0)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	p.injectFrames(payload)
	runtime.ReadMemStats(&after)
	require.NoError(t, p.listener.GetError())
	assert.Len(t, p.listener.streams.streams, 4)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<10))
}

func TestReceiveBufferReassemblesOverlappingDataInAnyOrder(t *testing.T) {
	expected := make([]byte, 2000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	for seed := range uint64(200) {
		var buffer receiveBuffer
		var actual []byte
		for random := rand.New(rand.NewPCG(seed, 0)); len(actual) < len(expected); {
			start := max(random.IntN(len(expected)+20)-20, 0)
			if err := buffer.insertData(int64(start), expected[start:min(start+random.IntN(200), len(expected))]); err != nil {
				require.ErrorIs(t, err, errPacketRefused)
			}
			byteCount := random.IntN(len(buffer.peekData()) + 1)
			actual = append(actual, buffer.peekData()[:byteCount]...)
			buffer.discardData(byteCount)
		}
		require.Equal(t, expected, actual, "seed %d", seed)
		require.Empty(t, buffer.fragments, "seed %d", seed)
	}
}
