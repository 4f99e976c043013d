//go:build !linux

package udploop

import "net"

func newSystemSocket(connection *net.UDPConn) (Socket, error) {
	return newPortableSocket(connection), nil
}
