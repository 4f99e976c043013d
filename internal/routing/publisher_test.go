package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowPublisher has a round trip of 750 ms, so each ping dates it that long before its tick.
type slowPublisher struct{ *Publisher }

func startSlowPublisher(t *testing.T) slowPublisher {
	table := newTestTable(1)
	for table.now < leaseDuration {
		advanceTick(table)
	}
	publisher := slowPublisher{table.OpenPublisher(nil)}
	require.NoError(t, publisher.Publish([]byte("x")))
	publisher.HandleInput(table.now)
	return publisher
}

func (p slowPublisher) answerPing() {
	p.HandleInput(p.table.now)
	p.HandleHeard(p.table.now - 750*time.Millisecond)
}

func TestPublisherTimeoutRunsFromTheLastInput(t *testing.T) {
	publisher := startSlowPublisher(t)
	for range 10 {
		for range publisherTimeout/TickInterval - 1 {
			advanceTick(publisher.table)
			require.False(t, publisher.isSilent)
			require.LessOrEqual(t, publisher.table.localChain.heardAt, publisher.heardAt)
		}
		publisher.answerPing()
	}
	for range publisherTimeout / TickInterval {
		advanceTick(publisher.table)
	}
	require.True(t, publisher.isSilent)
}

func TestSilentPublisherWithALongRoundTripReturns(t *testing.T) {
	publisher := startSlowPublisher(t)
	for range 20 {
		advanceTick(publisher.table)
	}
	require.True(t, publisher.isSilent)
	for range 2 {
		advanceTick(publisher.table)
		publisher.answerPing()
	}
	require.False(t, publisher.isSilent)
}
