package routing_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// In these tests a live name is neither listed nor delivered. The relay would have the same input if its end were waiting in the client.

func (s *interruptedSession) expectLateStart(t *testing.T, name string) {
	var violation error
	if !slices.Contains(s.events, "+"+name) {
		violation = fmt.Errorf("%q has not started", name)
	}
	testsupport.ExpectFailure(t, violation)
}

func TestStandbyOfACongestedClientThatServesNoListingStartsInTime(t *testing.T) {
	s := newInterruptedSession(t, 0)
	edge := s.addPrimary("kept")
	s.hasUndeliveredData = true
	s.advanceTime(timing.Lease, true)
	edge.Unpublish("kept")
	s.advanceTime(2500*time.Millisecond, true)
	s.expectLateStart(t, "kept")
}

func TestUnlistedStandbyOfACongestedClientStartsInTimeBesideBatches(t *testing.T) {
	for _, batchNameCount := range []int{20, 100} {
		t.Run(strconv.Itoa(batchNameCount), func(t *testing.T) {
			s := newSessionWithGatedStandby(t, "kept")
			s.publishBatches(t, batchNameCount)
			s.expectLateStart(t, "kept")
		})
	}
}

func TestUnlistedQueuedStartOfACongestedClientIsAnnouncedAfterItsBacklog(t *testing.T) {
	s := newSessionWithQueuedStart(t, timing.Tick)
	s.advanceTime(2*time.Second, true)
	s.expectLateStart(t, "moved")
}

func TestStandbyStartsInTimeWithOneEndPerListedName(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 20)
	s.publishNames(t, names)
	s.addPrimary(append(names, "kept")...).Session.Close()
	s.hasUndeliveredData = true
	for pair := range slices.Chunk(names, 2) {
		s.Unpublish([]byte(pair[0]))
		s.listNames(pair[1])
		s.advanceTime(timing.Tick, true)
	}
	s.expectLateStart(t, "kept")
}
