//go:build linux || darwin

package clientlisten

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// maxUnsentTCPBytes is the data from which a write to a WebSocket blocks. It does not limit the data in flight.
const maxUnsentTCPBytes = 4 << 10

// limitUnsentData keeps the backlog of a congested connection out of the kernel, where no announcement can pass it.
func limitUnsentData(conn *net.TCPConn) error {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentTCPBytes)
	})
	return errors.Join(controlErr, err)
}
