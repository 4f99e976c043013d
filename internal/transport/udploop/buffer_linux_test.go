package udploop

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSmallBufferIsReportedWithItsKernelSetting(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 100_000))
	require.ErrorContains(t, checkBuffers(descriptor), "net.core.rmem_max allows 100000 bytes, expected at least 4194304")
}
