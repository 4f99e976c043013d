package hugepages

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// measureAdvisedKiB sums the mappings that have MADV_HUGEPAGE.
func measureAdvisedKiB(t *testing.T) (sizeKiB, residentKiB int) {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	var size, resident int
	for line := range strings.Lines(string(mappings)) {
		_, _ = fmt.Sscanf(line, "Size: %d", &size)
		_, _ = fmt.Sscanf(line, "Rss: %d", &resident)
		if strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			sizeKiB, residentKiB = sizeKiB+size, residentKiB+resident
		}
	}
	return sizeKiB, residentKiB
}

func TestHeapIsReservedOnlyUnderALargeLimitAndIsNotResident(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	initialKiB, _ := measureAdvisedKiB(t)
	ReserveHeap(minLimitBytes - 1)
	sizeKiB, _ := measureAdvisedKiB(t)
	require.Equal(t, initialKiB, sizeKiB)

	ReserveHeap(minLimitBytes)
	sizeKiB, residentKiB := measureAdvisedKiB(t)
	require.GreaterOrEqual(t, sizeKiB, reservedBytes>>10)
	require.Less(t, residentKiB, reservedBytes>>11)
}

func TestSuspensionOfHugePagesIsReversible(t *testing.T) {
	if isDisabledByParent() {
		t.Skip("the process may not use transparent huge pages")
	}
	for _, isSuspended := range []bool{true, false} {
		SetSuspended(isSuspended)
		value, err := unix.PrctlRetInt(unix.PR_GET_THP_DISABLE, 0, 0, 0, 0)
		require.NoError(t, err)
		require.Equal(t, isSuspended, value != 0)
	}
}
