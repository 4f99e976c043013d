//go:build !linux

package clientlisten

import "net"

// maxShardCount is 1 because only Linux can select a socket by connection ID.
const maxShardCount = 1

func bindShards(first *net.UDPConn, _ int) ([]*net.UDPConn, error) { return []*net.UDPConn{first}, nil }
