package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// buildMove builds a run of Go clients on a triangle, in which the publisher moves from A to B at 10.5 s.
func buildMove(t *testing.T, events, views string) (*trace.Trace, *history.History) {
	workload, recorded := buildRun(t, "AB BC AC", events, views)
	workload.Clients = trace.GoClients
	workload.Expectations = trace.Expectations{MaxRestarts: new(0), MaxLostFrames: new(0), MaxDuplicatedFrames: new(0)}
	recorded.Events = []trace.Event{{Type: trace.Move, Time: 10500 * time.Millisecond, Relay: 0, To: 1}}
	for index, event := range workload.Events {
		if event.Type == trace.Unpublish && event.Time > recorded.Events[0].Time {
			recorded.Applied[index].Relay = new(1)
		}
	}
	return workload, recorded
}

func TestVerdictsOnMoves(t *testing.T) {
	for _, testCase := range []struct{ name, events, views, expected string }{
		{"no event at a move", "1 publish A; 10 stop A", "A +1 d11; BC +1", ""},
		{"restart at a move", "1 publish A; 10 stop A", "A +1 d11; B +1; C +1 -10.2 +10.6", "unmet_expectation  30"},
		{"restart after a crash", "1 publish A; 10 kill A", "A +1 d11; B +1; C +1 -10.2 +10.6", ""},
		{"lease expires after a crash and a move", "1 publish A; 8 kill A", "A +1 d9; B +1; C +1 -12.5 +13", "false_end C 12.5"},
		{"end after a drain and a move", "1 publish A; 10 stop A", "A +1 d11; B +1; C +1 -13 +13.4", "false_end C 13; unmet_expectation  30"},
		{"move too late for the lease", "1 publish A; 7 kill A", "A +1 d8; B +1; C +1 -11.5 +12", ""},
		{"move on too long a path", "0 impair BC 300ms; 1 publish A; 8 kill A", "A +1 d9; B +1; C +1 -12.5 +13", ""},
		{"move without a path", "1 publish A; 8 kill A; 9 cut BC; 12 heal BC", "A +1 d9; B +1; C +1 -12.5 +13", ""},
		{"departure after a move", "1 publish A; 8 kill A; 12 unpublish A", "A +1 d9; BC +1 -12.5", ""},
		{"lost at a move", "1 publish A; 10 stop A", "A +1 d11; B +1; C +1 -11", "false_end C 11; missing C 14"},
		{"end after a move", "1 publish A; 10 stop A; 20 unpublish A", "A +1 d11; B +1 -20; C +1", "stale C 25"},
		{"start during the drain", "10 stop A; 10.2 publish A", "A d11; B +10.3", "missing C 13.5"},
		{"move of an ended name", "1 publish A; 2 unpublish A", "ABC +1 -2", "invalid_run  10.5"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			workload, recorded := buildMove(t, testCase.events, testCase.views)
			require.Equal(t, testCase.expected, listViolations(JudgeHistory(workload, recorded, Options{})))
		})
	}
}

func TestExcusedEndOfAMoveIsCounted(t *testing.T) {
	workload, recorded := buildMove(t, "1 publish A; 7 kill A", "A +1 d8; B +1; C +1 -11.5 +12")
	require.Equal(t, []string{"1 end_of_slow_move"}, JudgeHistory(workload, recorded, Options{}).ListExcusedCounts())
	workload, recorded = buildMove(t, "1 publish A; 8 kill A", "A +1 d9; B +1; C +1 -12.5 +13")
	workload.Relays[2].Build = trace.OldBuild
	result := JudgeHistory(workload, recorded, Options{})
	require.True(t, result.HasPassed())
	require.Equal(t, []string{"1 end_of_move_with_old_build"}, result.ListExcusedCounts())
}

func TestNameOfAGoPublisherThatStaysIsValidUntilItsRelayExits(t *testing.T) {
	for _, testCase := range []struct{ events, expected string }{
		{"1 publish A; 10 stop A", "stale B 18"},
		{"1 publish A; 10 stop A; 11 kill A", "stale B 16"},
		{"1 publish A; 10 stop A; 12 unpublish A", "stale B 17"},
	} {
		workload, recorded := buildRun(t, "AB", testCase.events, "A +1 d13; B +1")
		require.Equal(t, "stale B 15", listViolations(JudgeHistory(workload, recorded, Options{})), "a plain publisher leaves at the stop")
		workload.Clients = trace.GoClients
		require.Equal(t, testCase.expected, listViolations(JudgeHistory(workload, recorded, Options{})))
	}
}

func TestWrongResultOfSubscribeIsAViolation(t *testing.T) {
	workload, recorded := buildRun(t, "AB", "1 publish A; 1 subscribe B", "AB +1")
	for results, expected := range map[history.ResultCounts]string{
		{Complete: 1, Skipped: 1, Incomplete: 1, Errors: 1}: "", {FalselyComplete: 1}: "wrong_result B 1", {NilReturns: 1}: "wrong_result B 1",
	} {
		frames := []history.FrameSummary{{Line: workload.Events[1].Line, Results: results}}
		require.Equal(t, expected, listViolations(JudgeHistory(workload, recorded, Options{Frames: frames})))
	}
}

func TestNoDrainExcusesAGapAtAGoViewer(t *testing.T) {
	workload, recorded := buildMove(t, "1 publish A; 1 subscribe C; 10 stop A; 10 stop C", "AC +1 d11; B +1")
	result := JudgeHistory(workload, recorded, Options{Frames: []history.FrameSummary{{
		Line: workload.Events[1].Line, Lost: 1, Duplicated: 2,
		Gaps: []history.FrameGap{{StartMicroseconds: 10e6, EndMicroseconds: 11e6, Lost: 1, Duplicated: 2, Restarts: 3}},
	}}})
	require.Equal(t, Totals{UndisturbedLostFrames: 1, UndisturbedDuplicatedFrames: 2, UndisturbedRestarts: 3}, result.Totals)
	require.Equal(t, map[Kind]int{UnmetExpectation: 3}, result.ViolationCounts)
}

func TestUnscheduledEventsAreJudgedUntilAnEarlyEnd(t *testing.T) {
	workload, recorded := buildRun(t, "AB", "1 publish A; 25 unpublish A", "A +1 d6; B +1")
	recorded.Applied = []history.Applied{recorded.Applied[0], {Time: 20 * time.Second, Line: recorded.Applied[2].Line}}
	recorded.Events = []trace.Event{{Type: trace.Stop, Time: 5 * time.Second}, {Type: trace.End, Time: 20 * time.Second}}
	require.Equal(t, "stale B 10", listViolations(JudgeHistory(workload, recorded, Options{})))
	recorded.Events = recorded.Events[:1]
	require.Equal(t, "stale B 10; invalid_run  20; invalid_run  25", listViolations(JudgeHistory(workload, recorded, Options{})))
}
