//go:build interop

package moqrelay

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// leaveAfterFault writes the last groups of a track just after a fault, and returns the error of a viewer at c. It requires that no loss is silent.
func (m *mesh) leaveAfterFault(originName string, causeFault func()) error {
	const firstGroupCount, lastGroupCount = 20, 10
	source, fault := m.dialClient(originName), make(chan struct{})
	require.NoError(m.t, source.Publish(func(_ context.Context, track client.TrackWriter) (err error) {
		for index := 0; index < firstGroupCount+lastGroupCount && err == nil; index++ {
			if index == firstGroupCount {
				<-fault
			}
			err = track.WriteFrame([]byte("frame"))
			track.FinishGroup()
			time.Sleep(10 * time.Millisecond)
		}
		time.AfterFunc(10*time.Millisecond, source.Close)
		return err
	}, "x"))
	viewer := m.startGroupViewer("c")
	causeFault()
	close(fault)
	err := <-viewer.result
	if groups, _ := viewer.getHistory(); err != nil || len(groups) < firstGroupCount+lastGroupCount {
		require.ErrorIs(m.t, err, client.ErrFramesMissing, "%d groups have arrived", len(groups))
	}
	return err
}

func TestLastFramesCrossAnExternalRelayAfterAShortCut(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "a-B-c")
	require.NoError(t, m.leaveAfterFault("a", func() {
		m.links["B-c"].isCut.Store(true)
		time.AfterFunc(500*time.Millisecond, func() { m.links["B-c"].isCut.Store(false) })
	}))
}

func TestLastFramesAreResumedThroughAnExternalRelay(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "a-c", "a-B-c")
	testsupport.ExpectFailure(t, m.leaveAfterFault("a", func() { m.links["c-a"].isCut.Store(true) }))
}

func TestLastFramesOfAPublisherAtAnExternalRelayOutlastAnOutageOfTheViewersRelay(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "O-c")
	testsupport.ExpectFailure(t, m.leaveAfterFault("O", func() {
		m.sendSignal("c", syscall.SIGSTOP)
		time.AfterFunc(4*time.Second, func() { m.sendSignal("c", syscall.SIGCONT) })
		time.Sleep(2 * time.Second)
	}))
}

// Each SUBSCRIBE is in transit for 150 ms, in which the name restarts.
func TestViewerGetsTheFirstGroupsOfANameThatRestartsDuringItsRequest(t *testing.T) {
	t.Parallel()
	const groupCount = 40
	m := startMesh(t, meshOptions{oneWayDelay: 75 * time.Millisecond}, "a-B-c")
	source, observers := m.dialClient("a"), m.startObservers("c")
	produce := func(_ context.Context, track client.TrackWriter) (err error) {
		for index := 0; index < groupCount && err == nil; index++ {
			err = track.WriteFrame([]byte("frame"))
			track.FinishGroup()
			time.Sleep(20 * time.Millisecond)
		}
		return err
	}
	startTime := time.Now()
	require.NoError(t, source.Publish(nil, "x"))
	observers.requireEvent(1, startTime, startLimit, "x")
	time.AfterFunc(75*time.Millisecond, func() { _ = source.Publish(produce, "x") })
	viewer := m.startGroupViewer("c")
	require.NoError(t, <-viewer.result)
	groups, _ := viewer.getHistory()
	require.Len(t, groups, groupCount)
}
