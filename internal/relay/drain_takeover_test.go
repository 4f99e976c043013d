package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

func TestShortDrainWaitsForClientsAndRoutesAtTheSameTime(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		origin, draining, edge := startRelay(t, "origin"), startRelay(t, "draining", withDrainTimeout(config.DefaultDrainTimeout)), startRelay(t, "edge")
		linkPath(t, origin, draining, edge)
		origin.publishNames("", "transit")
		draining.publishNames("", "local")
		edge.observeAll().waitForActiveCount(2)
		startTime := time.Now()
		require.NoError(t, draining.Drain())
		assert.Less(t, time.Since(startTime), config.DefaultDrainTimeout+timing.HandoverIdleTimeout+timing.Tick)
	})
}

func TestPublisherThatStaysCanStartANameDuringTheClientsTimeOfADrain(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		draining, edge := startRelay(t, "draining", withDrainTimeout(config.DefaultDrainTimeout)), startRelay(t, "edge")
		linkPath(t, draining, edge)
		publisher, observer := draining.publishNames("", "first"), edge.observeAll()
		observer.waitForActiveCount(1)
		result := make(chan error, 1)
		go func() { result <- draining.Drain() }()
		time.Sleep(config.DefaultDrainTimeout / 4)
		require.NoError(t, publisher.Publish(nil, "second"))
		observer.waitForActiveCount(2)
		require.NoError(t, <-result)
	})
}
