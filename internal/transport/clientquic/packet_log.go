package clientquic

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/liveness"
)

// minFullPacketBytes is the smallest MTU of QUIC less what a sender leaves unused although it has further data.
const minFullPacketBytes = 1000

// maxAckRetryCount bounds the acknowledgements that one loss causes. The client acknowledges them too, which resets the
// backoff of quic-go's probe timeout. Without that backoff it never gets a sample of a round trip that has risen sharply.
const maxAckRetryCount = 2

// ReceivedPacket describes a 1-RTT packet of a client.
type ReceivedPacket struct {
	Number                        int64
	ByteCount                     int
	HasStreamData, IsAckEliciting bool
	// AckStart and AckEnd are the half-open range of the highest packets that it acknowledges, or 0.
	AckStart, AckEnd int64
}

// PacketLog summarizes the 1-RTT packets that a socket has passed to quic-go, which does not report gaps. It is safe for concurrent use.
type PacketLog struct {
	isProbed atomic.Bool // The relay needs evidence from the client.

	mutex              sync.Mutex // Guards the fields below.
	packetCount        uint64
	nextNumber, ackEnd int64
	ackRetryCount      int // Those that remain.
	delivery           liveness.Delivery
	firstAckTime       time.Time // Since takeFirstAckTime.
}

type packetLogKey struct{}

// WithPacketLog returns a context for a connection whose socket calls RecordPacket.
func WithPacketLog(ctx context.Context) context.Context {
	return context.WithValue(ctx, packetLogKey{}, &PacketLog{})
}

// GetPacketLog returns the log of WithPacketLog, or nil.
func GetPacketLog(ctx context.Context) *PacketLog {
	log, _ := ctx.Value(packetLogKey{}).(*PacketLog)
	return log
}

// RecordPacket reports whether packet follows a loss, which the client detects only once a later packet is acknowledged.
func (l *PacketLog) RecordPacket(packet ReceivedPacket) (needsAcknowledgement bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.packetCount > 0 && packet.Number > l.nextNumber {
		needsAcknowledgement = !packet.IsAckEliciting
		if needsAcknowledgement || packet.HasStreamData {
			l.ackRetryCount = maxAckRetryCount
		}
	}
	if hasLostOutput := l.ackEnd > 0 && packet.AckStart > l.ackEnd; hasLostOutput && !needsAcknowledgement && l.ackRetryCount > 0 {
		l.ackRetryCount, needsAcknowledgement = l.ackRetryCount-1, true
	}
	l.packetCount, l.nextNumber, l.ackEnd = l.packetCount+1, max(l.nextNumber, packet.Number+1), max(l.ackEnd, packet.AckEnd)
	if packet.AckEnd > 0 && l.firstAckTime.IsZero() {
		l.firstAckTime = time.Now()
	}
	if packet.HasStreamData {
		l.delivery.DataPacketCount++
		if packet.ByteCount < minFullPacketBytes {
			l.delivery.ShortDataPacketCount++
		}
	}
	return needsAcknowledgement && l.isProbed.Load()
}

func (l *PacketLog) takeFirstAckTime() (ackTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ackTime, l.firstAckTime = l.firstAckTime, time.Time{}
	return ackTime
}

func (l *PacketLog) getSummary() (packetCount uint64, delivery liveness.Delivery) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.packetCount, l.delivery
}
