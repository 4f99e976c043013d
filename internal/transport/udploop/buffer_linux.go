package udploop

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// minBufferBytes holds the first flights of several links while a relay waits for CPU time.
const minBufferBytes = 4 << 20

// CheckBufferLimits returns an error that names each kernel setting which keeps this process's UDP sockets below minBufferBytes.
func CheckBufferLimits() error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(descriptor)
	requestBuffers(descriptor)
	return checkBuffers(descriptor)
}

// requestBuffers also tries the options with which a privileged process exceeds the kernel's limit.
func requestBuffers(descriptor int) {
	for _, option := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, option, socketBufferBytes)
	}
}

func checkBuffers(descriptor int) error {
	checkOption := func(option int, setting string) error {
		doubledBytes, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, option) // See socket(7).
		if err == nil && doubledBytes/2 < minBufferBytes {
			return fmt.Errorf("%s allows %d bytes, expected at least %d", setting, doubledBytes/2, minBufferBytes)
		}
		return err
	}
	return errors.Join(checkOption(unix.SO_RCVBUF, "net.core.rmem_max"), checkOption(unix.SO_SNDBUF, "net.core.wmem_max"))
}
