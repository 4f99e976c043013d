package cpuload

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel may move the thread back at any time, so one of many attempts suffices.
func TestThreadLeavesItsProcessorAndKeepsItsAffinity(t *testing.T) {
	const attemptCount = 100
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var expected, actual unix.CPUSet
	hasMoved := false
	for attempt := 0; attempt < attemptCount && (!hasMoved || actual != expected); attempt++ {
		require.NoError(t, unix.SchedGetaffinity(0, &expected))
		previous, _ := getProcessor()
		leaveProcessor()
		current, _ := getProcessor()
		require.NoError(t, unix.SchedGetaffinity(0, &actual))
		hasMoved = current != previous
	}
	require.Equal(t, expected, actual)
	require.Equal(t, expected.Count() > 1, hasMoved)
}
