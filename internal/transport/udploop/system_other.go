//go:build !linux

package udploop

import "net"

func newSystemSocket(connection *net.UDPConn) (Socket, error) {
	_, _ = connection.SetReadBuffer(socketBufferBytes), connection.SetWriteBuffer(socketBufferBytes)
	return newPortableSocket(connection), nil
}

// CheckBufferLimits checks nothing, except on Linux.
func CheckBufferLimits() error { return nil }
