package testsupport

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The faults of a LossyPath, in each direction.
const (
	lossPercent        = 3
	duplicationPercent = 1
	reorderingPercent  = 1
	pathDelay          = 2 * time.Millisecond
	// rebindingPacketCount is the number of the client's packets per source port.
	rebindingPacketCount = 100
)

// LossyPath forwards one client's UDP packets on loopback. It loses, duplicates and reorders
// some, and keeps changing the client's source port, as a NAT does that has lost its mapping.
type LossyPath struct {
	Address string
	// RebindingCount is the number of changes of the source port.
	RebindingCount atomic.Int64
}

// StartLossyPath returns a path to relayAddress that ends with the test.
func StartLossyPath(t *testing.T, relayAddress string) *LossyPath {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	path, uplink, downlink := &LossyPath{Address: socket.LocalAddr().String()}, startLossyLink(t), startLossyLink(t)
	go func() {
		mappings, packetCounts := map[string]net.Conn{}, map[string]int{} // A browser can dial from several sockets at once.
		for buffer := make([]byte, 1<<16); ; {
			byteCount, client, err := socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			key := client.String()
			if packetCounts[key]++; packetCounts[key]%rebindingPacketCount == 1 {
				if previous := mappings[key]; previous != nil {
					previous.Close()
					path.RebindingCount.Add(1)
				}
				mapping, err := net.Dial("udp", relayAddress)
				if err != nil {
					return
				}
				context.AfterFunc(t.Context(), func() { mapping.Close() })
				mappings[key] = mapping
				go downlink.forwardPackets(mapping, func(packet []byte) (int, error) { return socket.WriteTo(packet, client) })
			}
			uplink.sendPacket(buffer[:byteCount], mappings[key].Write)
		}
	}()
	return path
}

// lossyLink is a queue of deliveries, each of which first waits for its time.
type lossyLink chan func()

func startLossyLink(t *testing.T) lossyLink {
	link := make(lossyLink, 1024)
	go func() {
		for {
			select {
			case deliverPacket := <-link:
				deliverPacket()
			case <-t.Context().Done():
				return
			}
		}
	}()
	return link
}

func (l lossyLink) forwardPackets(source net.Conn, write func([]byte) (int, error)) {
	buffer := make([]byte, 1<<16)
	for byteCount, err := source.Read(buffer); err == nil; byteCount, err = source.Read(buffer) {
		l.sendPacket(buffer[:byteCount], write)
	}
}

func (l lossyLink) sendPacket(packet []byte, write func([]byte) (int, error)) {
	packet, arrivalTime, draw := bytes.Clone(packet), time.Now().Add(pathDelay), rand.IntN(100)
	deliverPacket := func() {
		time.Sleep(time.Until(arrivalTime))
		_, _ = write(packet) // A failure is a further loss.
	}
	if draw >= lossPercent && draw < lossPercent+reorderingPercent+duplicationPercent {
		time.AfterFunc(2*pathDelay, deliverPacket)
	}
	if draw >= lossPercent+reorderingPercent {
		select {
		case l <- deliverPacket:
		default:
		}
	}
}
