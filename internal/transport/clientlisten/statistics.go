package clientlisten

import (
	"net"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// GetStatistics returns the counters of the session's QUIC or TCP connection. It is safe for concurrent use, also after the close.
// For TCP, PacketsLost counts retransmissions, and all fields are zero on a system other than Linux.
func (s *Session) GetStatistics() transport.Statistics {
	switch {
	case s.Conn != nil:
		return s.Conn.GetStatistics()
	case s.tcp != nil:
		return s.tcp.readStatistics()
	}
	return transport.Statistics{}
}

// GetSendRate returns what the congestion window allows, or 0 if that is unknown.
func (s *Session) GetSendRate() (bitsPerSecond uint64, roundTrip time.Duration) {
	statistics := s.GetStatistics()
	if statistics.SmoothedRoundTrip <= 0 {
		return 0, 0
	}
	return uint64(8 * float64(statistics.CongestionWindowBytes) / statistics.SmoothedRoundTrip.Seconds()), statistics.SmoothedRoundTrip
}

// tcpMonitor keeps the last statistics of a connection beyond its close.
type tcpMonitor struct {
	conn  *net.TCPConn
	mutex sync.Mutex
	last  transport.Statistics
}

func (m *tcpMonitor) readStatistics() transport.Statistics {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if statistics, err := readTCPStatistics(m.conn); err == nil {
		m.last = statistics
	}
	return m.last
}
