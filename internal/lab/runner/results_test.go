//go:build linux

package runner

import (
	"testing"

	"github.com/stretchr/testify/assert"

	goclient "github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/history"
)

func TestReportIsJudgedByTheFramesSinceThePreviousOne(t *testing.T) {
	complete := goclient.Report{Result: goclient.ResultComplete}
	for name, testCase := range map[string]struct {
		sequences []uint64
		report    goclient.Report
		expected  history.ResultCounts
	}{
		"overtaken frame": {[]uint64{205, 207, 206}, complete, history.ResultCounts{Complete: 2}},
		"no frame":        {nil, complete, history.ResultCounts{Complete: 2}},
		"silent loss":     {[]uint64{205, 207}, complete, history.ResultCounts{Complete: 1, FalselyComplete: 1}},
		"reported skip":   {[]uint64{205, 207}, goclient.Report{Result: goclient.ResultComplete, HasSkipped: true}, history.ResultCounts{Complete: 1, Skipped: 1}},
		"reported loss":   {[]uint64{205, 207}, goclient.Report{Result: goclient.ResultMissing}, history.ResultCounts{Complete: 1, Incomplete: 1}},
	} {
		var checker resultChecker
		checker.recordFrame(goclient.Frame{Payload: encodeFrame(MinFrameBytes, 1, 0)})
		checker.recordReport(complete)
		for _, sequence := range testCase.sequences {
			checker.recordFrame(goclient.Frame{Payload: encodeFrame(MinFrameBytes, 1, sequence)})
		}
		checker.recordReport(testCase.report)
		assert.Equal(t, testCase.expected, checker.counts, name)
	}
}
