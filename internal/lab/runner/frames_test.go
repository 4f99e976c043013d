//go:build linux

package runner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
)

func TestSequenceChecker(t *testing.T) {
	const resubscribe, takeOver, wait = -1, -2, -3
	for name, test := range map[string]struct {
		steps        []int
		expectedGaps []history.FrameGap
	}{
		"in order":                     {steps: []int{7, 8, 9}},
		"group overtakes":              {steps: []int{7, 10, 8, 9, 11}},
		"older group arrives second":   {steps: []int{10, 9, 11}},
		"new subscription replays":     {steps: []int{0, 1, 2, resubscribe, 0, 1, 2, 3}},
		"new publisher restarts count": {steps: []int{5, 6, takeOver, 0, 1}},
		"overtaken after the end":      {steps: []int{0, 1, 2, 3, 4, 6}},
		"loss":                         {[]int{0, 4, 2}, []history.FrameGap{{StartMicroseconds: 1e6, EndMicroseconds: 2e6, Lost: 2}}},
		"loss beyond the window":       {[]int{0, 101}, []history.FrameGap{{StartMicroseconds: 1e6, EndMicroseconds: 2e6, Lost: 100}}},
		"duplicate":                    {[]int{0, 1, 0}, []history.FrameGap{{StartMicroseconds: 2e6, EndMicroseconds: 3e6, Duplicated: 1}}},
		"silence":                      {[]int{0, wait, wait, 1}, []history.FrameGap{{StartMicroseconds: 1e6, EndMicroseconds: 4e6}}},
	} {
		t.Run(name, func(t *testing.T) {
			const longSilence = 2 * time.Second
			var checker sequenceChecker
			publisherLine, now := 1, time.Duration(0)
			for _, step := range test.steps {
				switch step {
				case resubscribe:
					checker.beginSubscription()
				case takeOver:
					publisherLine++
				case wait:
					now += time.Second
				default:
					now += time.Second
					checker.checkFrame(encodeFrame(64, publisherLine, uint64(step)), now, longSilence)
				}
			}
			require.Equal(t, test.expectedGaps, summarizeFrames(1, []sequenceChecker{checker}, 0, 5*time.Second, longSilence).Gaps)
		})
	}
}

func TestSummaryMergesOverlappingGapsOfSubscribers(t *testing.T) {
	checkers := make([]sequenceChecker, 2)
	for index := range checkers {
		offset := time.Duration(index) * time.Millisecond
		checkers[index].checkFrame(encodeFrame(64, 1, 0), 11*time.Second+offset, time.Minute)
		checkers[index].checkFrame(encodeFrame(64, 1, 3), 14*time.Second+offset, time.Minute)
	}
	expected := &history.FrameSummary{
		Line: 9, PublisherLines: []int{1}, Received: 4, Lost: 4, LongestGapMicroseconds: 3e6,
		FirstFrameMicroseconds: new(int64(1_001_000)), LastFrameMicroseconds: new(int64(4e6)),
		Gaps: []history.FrameGap{{StartMicroseconds: 1e6, EndMicroseconds: 4_001_000, Lost: 4}},
	}
	require.Equal(t, expected, summarizeFrames(9, checkers, 10*time.Second, time.Minute, time.Minute))
}

func TestManyGapsStaySeparateAndReorderingLeavesNone(t *testing.T) {
	var checker sequenceChecker
	var now time.Duration
	for base := uint64(0); base < 5000; base += 5 {
		for _, offset := range []uint64{0, 2, 1, 4} { // Frame 1 is overtaken, and frame 3 is lost.
			now += time.Second
			checker.checkFrame(encodeFrame(64, 1, base+offset), now, time.Minute)
		}
	}
	require.Len(t, checker.gaps, 1000)
	summary := summarizeFrames(1, []sequenceChecker{checker}, 0, now, time.Minute)
	require.EqualValues(t, 1000, summary.Lost)
	require.Equal(t, history.FrameGap{StartMicroseconds: 3999e6, EndMicroseconds: 4000e6, Lost: 1}, summary.Gaps[999])
}

func TestSummaryHasEveryPublisherAndTheCorruptedFrames(t *testing.T) {
	var checker sequenceChecker
	flipped := encodeFrame(64, 7, 1)
	flipped[63] = 1
	for _, frame := range [][]byte{encodeFrame(64, 7, 0), flipped, encodeFrame(64, 3, 0), encodeFrame(63, 7, 2), nil} {
		checker.checkPayload(frame, 64)
		checker.checkFrame(frame, time.Second, time.Minute)
	}
	summary := summarizeFrames(1, []sequenceChecker{checker}, 0, time.Minute, time.Minute)
	require.Equal(t, []int{3, 7}, summary.PublisherLines)
	require.EqualValues(t, 3, summary.Corrupted)
}

func TestMarkOnAFrameOfANewPublisherIsAWrongFrame(t *testing.T) {
	var checker sequenceChecker
	checker.checkFrame(encodeFrame(MinFrameBytes, 7, 0), 0, time.Second)
	checker.checkRepeatedFrame(encodeFrame(MinFrameBytes, 7, 0))
	require.Zero(t, checker.corruptedCount)
	checker.checkRepeatedFrame(encodeFrame(MinFrameBytes, 8, 0))
	require.EqualValues(t, 1, checker.corruptedCount)
}
