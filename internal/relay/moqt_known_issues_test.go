package relay_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// expectDifference ends the test of a known issue, which must give exactly the result known instead of expected.
func expectDifference[Value any](t *testing.T, expected, known, actual Value) {
	t.Helper()
	var violation error
	if !assert.ObjectsAreEqual(expected, actual) {
		require.Equal(t, known, actual, "the result is neither right nor that of the known issue")
		violation = fmt.Errorf("got %v, expected %v", actual, expected)
	}
	testsupport.ExpectFailure(t, violation)
}

// expectBrokenPromise ends the test of a known issue, which description states.
func expectBrokenPromise(t *testing.T, isKept bool, description string) {
	t.Helper()
	var violation error
	if !isKept {
		violation = errors.New(description)
	}
	testsupport.ExpectFailure(t, violation)
}

func TestFirstMoQTViewerLearnsTheLargestObjectWithoutAFill(t *testing.T) {
	largest := &moqt.Location{Group: 5, Object: 2}
	runOnMoQTTrack(t, moqt.Message{Parameters: moqt.Parameters{Largest: largest}}, func(t *testing.T, m *moqtTrack) {
		expectDifference(t, largest, &moqt.Location{Group: 5}, m.downstream.expectMessage(moqt.TypeSubscribeOK).Parameters.Largest)
	})
}

func TestFetchOfAnOpenMoQTGroupMarksTheIDsOfALaggingSubgroup(t *testing.T) {
	runOnMoQTTrack(t, moqt.Message{}, func(t *testing.T, m *moqtTrack) {
		m.publisher.writeSubgroup(moqt.Subgroup{}, 0, 2, 4)
		m.publisher.writeSubgroup(moqt.Subgroup{ID: 1}, 1)
		m.viewer.waitForObjects("0/0 #0 0.0", "0/0 #2 0.2", "0/0 #4 0.4", "0/1 #1 0.1")
		m.viewer.openRequest(makeMoQTFetch("live/x", 0, 0))
		_, fetched := m.viewer.listDeliveries()
		known := []string{"0/0 #0 0.0", "0/0 #2 0.2", "0/0 #4 0.4", "0/1 #1 0.1", "FIN"}
		expectDifference(t, append(slices.Clone(known), "unknown up to group 0"), known, fetched)
	})
}

func TestMoQTGroupBelowTheFirstIsDelivered(t *testing.T) {
	runOnMoQTTrack(t, makeAnswerWithLargest(5, 0), func(t *testing.T, m *moqtTrack) {
		m.sendFill(t, makeMoQTObject(5, 0))
		m.viewer.waitForObjects("5/0 #0 5.0")
		time.Sleep(time.Second)
		m.publisher.writeSubgroup(moqt.Subgroup{Group: 2}, 0)
		subscribed, _ := m.viewer.listDeliveries()
		expectBrokenPromise(t, slices.Contains(subscribed, "2/0 #0 2.0"), "group 2 is dropped")
	})
}

func TestMoQTEndOfTrackIsForwarded(t *testing.T) {
	runOnMoQTTrack(t, moqt.Message{}, func(t *testing.T, m *moqtTrack) {
		writer := m.publisher.writeSubgroup(moqt.Subgroup{}, 0)
		require.NoError(t, writer.WriteObject(moqt.Object{Location: moqt.Location{Object: 1}, Status: moqt.StatusEndOfTrack}))
		require.NoError(t, writer.Close())
		m.finishTrack(1)
		subscribed, _ := m.viewer.listDeliveries()
		expectBrokenPromise(t, slices.ContainsFunc(subscribed, func(delivery string) bool { return strings.HasPrefix(delivery, "0/0 #1") }), "End of Track is dropped")
	})
}

func TestExpiredMoQTObjectIsNotServed(t *testing.T) {
	properties := moqt.MakePairs(moqt.Pair{Type: moqt.PropertyCacheDuration, Number: 1000})
	runOnMoQTTrack(t, moqt.Message{Properties: properties}, func(t *testing.T, m *moqtTrack) {
		require.NoError(t, m.publisher.writeSubgroup(moqt.Subgroup{IsGroupEnd: true}, 0).Close())
		time.Sleep(settleDelay)
		m.viewer.openRequest(makeMoQTFetch("live/x", 0, 0))
		_, fetched := m.viewer.listDeliveries()
		expectBrokenPromise(t, !slices.Contains(fetched, "0/0 #0 0.0"), "an object is served after its MAX_CACHE_DURATION")
	})
}

func TestMandatoryMoQTPropertyIsRefusedAsAnExtension(t *testing.T) {
	runOnMoQTTrack(t, moqt.Message{Properties: moqt.MakePairs(moqt.Pair{Type: 0x4000})}, func(t *testing.T, m *moqtTrack) {
		expectDifference(t, moqt.ErrorUnsupportedExtension, uint64(moqt.ErrorNotSupported), m.downstream.expectMessage(moqt.TypeRequestError).Code)
	})
}

func TestFetchFromACompletedMoQTTrackReachesThePublisher(t *testing.T) {
	runOnMoQTTrack(t, moqt.Message{Parameters: moqt.Parameters{Largest: &moqt.Location{Group: 5}}}, func(t *testing.T, m *moqtTrack) {
		m.sendFill(t, makeMoQTObject(5, 0))
		m.finishTrack(1)
		time.Sleep(settleDelay)
		m.viewer.openRequest(makeMoQTFetch("live/x", 2, 3))
		time.Sleep(settleDelay)
		expectBrokenPromise(t, len(m.publisher.requests) > 0, "the relay does not ask for the earlier groups")
	})
}

func TestSecondGoawayClosesAMoQTSession(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		publisher := startRelay(t, "a").connectMoQT(t, moqt.Draft22)
		request := publisher.publishNamespace("x")
		request.sendMessage(moqt.Message{Type: moqt.TypeGoaway})
		request.sendMessage(moqt.Message{Type: moqt.TypeGoaway})
		time.Sleep(settleDelay)
		expectBrokenPromise(t, publisher.Context().Err() != nil, "the session stays open")
	})
}
