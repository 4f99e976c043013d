//go:build !linux && !darwin

package clientlisten

import "net"

// limitUnsentData does nothing on a system without TCP_NOTSENT_LOWAT.
func limitUnsentData(*net.TCPConn) error { return nil }
