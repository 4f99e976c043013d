package clientlisten

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func readTCPStatistics(conn *net.TCPConn) (transport.Statistics, error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return transport.Statistics{}, err
	}
	var info *unix.TCPInfo
	controlErr := rawConn.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err = errors.Join(controlErr, err); err != nil {
		return transport.Statistics{}, err
	}
	return transport.Statistics{
		SmoothedRoundTrip: time.Duration(info.Rtt) * time.Microsecond, MinRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		BytesSent: info.Bytes_sent, BytesReceived: info.Bytes_received,
		PacketsSent: uint64(info.Segs_out), PacketsReceived: uint64(info.Segs_in), PacketsLost: uint64(info.Total_retrans),
		CongestionWindowBytes: int(info.Snd_cwnd) * int(info.Snd_mss),
	}, nil
}
