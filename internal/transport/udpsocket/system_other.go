//go:build !linux

package udpsocket

import (
	"net"

	"golang.org/x/net/ipv4"
)

type systemSocket struct {
	*ipv4.PacketConn
	*net.UDPConn
}

func newSystemSocket(connection *net.UDPConn) *systemSocket {
	return &systemSocket{ipv4.NewPacketConn(connection), connection}
}
