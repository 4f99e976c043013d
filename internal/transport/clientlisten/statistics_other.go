//go:build !linux

package clientlisten

import (
	"errors"
	"net"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func readTCPStatistics(*net.TCPConn) (transport.Statistics, error) {
	return transport.Statistics{}, errors.ErrUnsupported
}
