package testsupport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallsAreSubtractedFromAnIntervalAndDoNotRestartIt(t *testing.T) {
	origin := time.Now().Add(-time.Hour)
	getTime := func(seconds time.Duration) time.Time { return origin.Add(seconds * time.Second) }
	r := &StallRecorder{tickTime: time.Now(), stalls: []stall{{getTime(0), getTime(2)}, {getTime(5), getTime(6)}, {getTime(9), getTime(12)}, {getTime(20), getTime(22)}}}
	require.Equal(t, 6*time.Second, r.MeasureRunTime(getTime(1), getTime(10)))
	require.Zero(t, r.MeasureRunTime(getTime(10), getTime(11)))
}
