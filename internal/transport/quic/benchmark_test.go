package quic

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// BenchmarkFanOut reports the listener's time for one viewer: to send a frame, and to handle the acknowledgement.
// The viewers' own work is not counted, but it empties the caches as the kernel's would.
func BenchmarkFanOut(b *testing.B) {
	const viewerCount, frameInterval = 2000, 33 * time.Millisecond
	var pairs []*connectionPair
	for range viewerCount {
		pairs = append(pairs, connectClient(b, time.Millisecond))
	}
	for _, test := range []struct {
		name                       string
		frameBytes, framesPerGroup int
	}{{"small groups", 200, 1}, {"small frames", 200, 60}, {"video", 10_000, 60}} {
		b.Run(test.name, func(b *testing.B) {
			frame, buffer := make([]byte, test.frameBytes), make([]byte, 16*MaxDatagramBytes)
			outputs, inputs := make([]*Stream, viewerCount), make([]*Stream, viewerCount)
			acknowledgements := make([][]byte, viewerCount)
			var datagrams [][]byte
			var sendDuration, ackDuration time.Duration
			for frameIndex := 0; b.Loop(); frameIndex++ {
				for index, p := range pairs {
					startTime := time.Now()
					if p.now += frameInterval; frameIndex%test.framesPerGroup == 0 {
						outputs[index] = requireValue(p.listener.OpenStream(Unidirectional))
						outputs[index].SetPriority(transport.PriorityMedia)
					}
					if _ = outputs[index].QueueShared(frame); (frameIndex+1)%test.framesPerGroup == 0 {
						outputs[index].Finish()
					}
					for datagrams = datagrams[:0]; ; {
						datagram, _ := p.listener.WriteDatagram(p.now, buffer[len(datagrams)*MaxDatagramBytes:][:0:MaxDatagramBytes])
						if len(datagram) == 0 {
							break
						}
						datagrams = append(datagrams, datagram)
					}
					p.listener.GetDeadline()
					sendDuration += time.Since(startTime)
					for _, datagram := range datagrams {
						p.dialer.HandleDatagram(p.now, datagram, listenerAddress)
					}
					if p.dialer.CanAcceptStream(Unidirectional) {
						inputs[index] = p.dialer.AcceptStream(Unidirectional)
					}
					inputs[index].Discard(test.frameBytes)
					acknowledgements[index], _ = p.dialer.WriteDatagram(p.now, slices.Grow(acknowledgements[index][:0], MaxDatagramBytes))
				}
				startTime := time.Now()
				for index, p := range pairs {
					p.listener.HandleDatagram(p.now+p.delay, acknowledgements[index], dialerAddress)
					p.listener.WriteDatagram(p.now+p.delay, buffer[:0])
					p.listener.GetDeadline()
				}
				ackDuration += time.Since(startTime)
			}
			b.ReportMetric(float64(sendDuration)/float64(b.N*viewerCount), "ns/frame")
			b.ReportMetric(float64(ackDuration)/float64(b.N*viewerCount), "ns/ACK")
		})
	}
}

// BenchmarkSealPacket is the least cost of a full packet.
func BenchmarkSealPacket(b *testing.B) {
	keys, _ := deriveInitialKeys(nil)
	const headerBytes = 11
	for buffer := make([]byte, MaxDatagramBytes); b.Loop(); {
		keys.sealPacket(buffer[:headerBytes], buffer[headerBytes:MaxDatagramBytes-tagBytes], 0)
	}
}

// BenchmarkIdleClient reports the heap memory of a listener's connection with one open stream.
func BenchmarkIdleClient(b *testing.B) {
	var listeners []*Connection
	for b.Loop() {
		p := connectClient(b, time.Millisecond)
		p.openStream(b, transport.PriorityAnnounce)
		listeners, p.listener = append(listeners, p.listener), nil
	}
	heapBytes := measureHeapBytes()
	clear(listeners)
	b.ReportMetric(float64(heapBytes-measureHeapBytes())/float64(b.N), "B/connection")
}

func measureHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}
