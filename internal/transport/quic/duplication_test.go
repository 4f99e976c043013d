package quic

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// sendAnnouncements queues byteCount bytes at each of writeCount intervals. It returns
// the packets of both sides, and the count of writes that took more than the path's delay.
func (p *connectionPair) sendAnnouncements(t *testing.T, writeCount, byteCount int, interval time.Duration) (sentCount, answerCount uint64, lateCount int) {
	output, input := p.openStream(t, transport.PriorityAnnounce)
	sentBefore, answersBefore := p.dialer.GetStatistics().PacketsSent, p.listener.GetStatistics().PacketsSent
	for index := range writeCount {
		require.NoError(t, output.Queue(make([]byte, byteCount)))
		p.advanceTime(p.delay)
		if input.Discard(getUnreadBytes(input)); input.GetReadOffset() <= int64((index+1)*byteCount) {
			lateCount++
		}
		p.advanceTime(interval - p.delay)
	}
	return p.dialer.GetStatistics().PacketsSent - sentBefore, p.listener.GetStatistics().PacketsSent - answersBefore, lateCount
}

func TestLossFreeShortPathCarriesEachPacketOnce(t *testing.T) {
	for byteCount, packetCount := range map[int]int{100: 1, 3000: 3} {
		sentCount, answerCount, lateCount := connectPair(t, time.Millisecond).sendAnnouncements(t, 100, byteCount, 25*time.Millisecond)
		require.EqualValues(t, 100*packetCount, sentCount)
		require.LessOrEqual(t, answerCount, uint64(12))
		require.Zero(t, lateCount)
	}
}

func TestShortPathDelaysFewAnnouncementsAtAnyLossRate(t *testing.T) {
	const writeCount = 20_000
	for _, loss := range []float64{0.0002, 0.001, 0.01} {
		p, random := connectPair(t, time.Millisecond), rand.New(rand.NewPCG(1, 1))
		p.listDelays = func(bool) []time.Duration {
			if random.Float64() < loss {
				return nil
			}
			return []time.Duration{0}
		}
		_, _, lateCount := p.sendAnnouncements(t, writeCount, 100, 25*time.Millisecond)
		require.Less(t, lateCount, writeCount/1000, "loss %g", loss)
	}
}

func TestFirstLossOfAShortPathIsRepairedWithoutAFurtherPacket(t *testing.T) {
	p := connectPair(t, time.Millisecond)
	output, input := p.openStream(t, transport.PriorityAnnounce)
	for _, maxDuration := range []time.Duration{350 * time.Millisecond, p.delay} {
		p.dropNextDatagrams(1)
		require.NoError(t, output.Queue([]byte("end")))
		p.advanceTime(maxDuration)
		require.Equal(t, 3, getUnreadBytes(input))
		input.Discard(3)
		p.advanceTime(2 * deferralPause)
	}
}
