package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
)

func TestFramesThatStopForGoodAreAViolation(t *testing.T) {
	for _, testCase := range []struct {
		name, events     string
		lastFrameSeconds int64 // 0 for no frames.
		expected         string
	}{
		{"frames throughout", "", 29, ""},
		{"no frame", "", 0, "stopped_frames D 0"},
		{"frames stop", "", 20, "stopped_frames D 20"},
		{"frames stop with the publisher", "; 20 unpublish A", 20, ""},
		{"frames stop at a late fault", "; 25 cut BD", 25, ""},
		{"frames stop long before a late fault", "; 25 cut BD", 2, "stopped_frames D 2"},
		{"frames do not return after a fault", "; 10 cut BD", 10, "stopped_frames D 10"},
	} {
		workload, recorded := buildRun(t, diamond, "-1 publish A; -1 subscribe D"+testCase.events, "ABCD +0")
		summary := history.FrameSummary{Line: workload.Events[1].Line}
		if testCase.lastFrameSeconds > 0 {
			summary.FirstFrameMicroseconds, summary.LastFrameMicroseconds = new(int64(0)), new(testCase.lastFrameSeconds*1e6)
		}
		result := JudgeHistory(workload, recorded, Options{
			Frames: []history.FrameSummary{summary}, FrameInterval: time.Second, IsExcused: func(violation Violation) bool { return violation.Kind == Stale },
		})
		require.Equal(t, testCase.expected, listViolations(result), testCase.name)
	}
}

func TestFramesMustBeIntactAndFromAPublisherOfTheirBroadcast(t *testing.T) {
	workload, recorded := buildRun(t, "AB", "1 publish A; 2 subscribe B; 29 publish A", "AB +1")
	workload.Events[2].Name = "other"
	require.NoError(t, workload.Resolve())
	judgeFrames := func(corruptedCount int64, publisherLines ...int) string {
		summary := history.FrameSummary{Line: workload.Events[1].Line, Corrupted: corruptedCount, PublisherLines: publisherLines}
		return listViolations(JudgeHistory(workload, recorded, Options{Frames: []history.FrameSummary{summary}}))
	}
	publisherLine := workload.Events[0].Line
	require.Empty(t, judgeFrames(0, publisherLine))
	require.Equal(t, "wrong_frames B 2", judgeFrames(1, publisherLine))
	for _, wrongLine := range []int{workload.Events[2].Line, workload.Events[1].Line, 1000} {
		require.Equal(t, "wrong_frames B 2", judgeFrames(0, publisherLine, wrongLine))
	}
}
