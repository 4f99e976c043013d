//go:build linux

package netem

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// BenchmarkStorm sends 96 KB into each direction of 2,000 links within 200 ms, 384 MB in all.
func BenchmarkStorm(b *testing.B) {
	const linkCount, shardCount, senderCount, stepCount = 2000, 16, 8, 4 * 2000
	const batchPackets, packetBytes = 20, 1200
	links, relays := make([]Link, linkCount), make([][2]int, linkCount)
	for index := range links {
		delay := time.Duration(rand.IntN(100)) * time.Millisecond
		links[index].Properties = Properties{Delay: delay, Jitter: delay / 20, Loss: 0.01, MbitPerSecond: 1000}
		for end := range 2 {
			// Sockets of package net would share the lock of one epoll instance, which separate relays do not.
			descriptor, address, err := openSocket(anyLoopbackPort)
			require.NoError(b, err)
			b.Cleanup(func() { _ = unix.Close(descriptor) })
			require.NoError(b, unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_GRO, 0)) // As in quic-go.
			relays[index][end], links[index].Ends[end] = descriptor, End{Socket: anyLoopbackPort, Relay: address}
		}
	}
	emulator := startEmulator(b, shardCount, links...)
	addresses := emulator.GetAddresses()
	batch := slices.Repeat([]*packet{{length: packetBytes}}, batchPackets)
	drainer := &receiver{}
	runStorm := func() (cpuTime time.Duration) {
		startTime, startCPUTime := time.Now(), getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		var senderTime atomic.Int64
		var senders sync.WaitGroup
		for senderIndex := range senderCount {
			senders.Go(func() {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				source, threadStartTime := &sender{}, getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
				for step := senderIndex; step < stepCount; step += senderCount {
					time.Sleep(time.Until(startTime.Add(200 * time.Millisecond * time.Duration(step) / stepCount)))
					for end, descriptor := range relays[step%linkCount] {
						source.sendBatch(descriptor, anyLoopbackPort.Addr(), addresses[step%linkCount][end], batch)
					}
				}
				senderTime.Add(int64(getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - threadStartTime))
			})
		}
		senders.Wait()
		time.Sleep(150 * time.Millisecond)
		cpuTime = getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID) - startCPUTime - time.Duration(senderTime.Load())
		for _, descriptors := range relays {
			for drainer.receiveBatch(descriptors[0])+drainer.receiveBatch(descriptors[1]) > 0 {
				continue
			}
		}
		return cpuTime
	}
	runStorm() // Fills the packet pools.
	initial := emulator.GetStatistics().Lateness
	var cpuTime time.Duration
	for b.Loop() {
		cpuTime += runStorm()
	}
	lateness := emulator.GetStatistics().Lateness
	lateness.SubtractSamples(&initial)
	b.ReportMetric(float64(lateness.GetQuantile(0.5).Microseconds()), "p50-late-µs")
	b.ReportMetric(float64(lateness.GetQuantile(0.99).Microseconds()), "p99-late-µs")
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N)/(2*stepCount*batchPackets*packetBytes/1e6), "cpu-µs/MB")
}

func getCPUTime(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now)
	return time.Duration(now.Nano())
}
