package relay

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func countAdmitted(admissions []<-chan struct{}) (admittedCount int) {
	for _, admission := range admissions {
		select {
		case <-admission:
			admittedCount++
		default:
		}
	}
	return admittedCount
}

func TestNewLeasedStreamsWaitWhileManyReportsAreLate(t *testing.T) {
	load := reportLoad{streamCount: minSaturatingStreams, lateUntil: time.Second}
	load.reviewLoad(0, 2)
	require.False(t, load.isFull, "so few streams for each core are not the cause")
	load.reviewLoad(0, 1)
	require.True(t, load.isFull)

	closedSession, closeSession := context.WithCancel(t.Context())
	load.requestAdmission(closedSession)
	closeSession()
	var admissions []<-chan struct{}
	for range 2 * admittedStreamsPerTick {
		admissions = append(admissions, load.requestAdmission(t.Context()))
	}
	for step := range 3 {
		load.reviewLoad(time.Duration(step)*time.Second, 1)
		require.Equal(t, step*admittedStreamsPerTick, countAdmitted(admissions))
	}
	require.Empty(t, load.waiting)
}
