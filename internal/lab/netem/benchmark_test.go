//go:build linux

package netem

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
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
		cpuTime = measureEmulatorTime(senderCount, stepCount, 200*time.Millisecond, 150*time.Millisecond, func(source *sender, step int) {
			for end, descriptor := range relays[step%linkCount] {
				source.sendBatch(descriptor, anyLoopbackPort.Addr(), addresses[step%linkCount][end], batch)
			}
		})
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

// BenchmarkHeartbeats sends 8 small packets a second into each direction of each link, for a second.
// No process waits for them, so the figures leave out the cost of waking the relays.
func BenchmarkHeartbeats(b *testing.B) {
	const relayCount, shardCount, senderCount, roundCount = 600, 16, 2, 8
	for _, linkCount := range []int{1600, 9000, 20_000} {
		b.Run(fmt.Sprint(linkCount, "-links"), func(b *testing.B) {
			descriptors, relays := make([]int, relayCount), make([]netip.AddrPort, relayCount)
			for index := range relays {
				var err error
				descriptors[index], relays[index], err = openSocket(anyLoopbackPort)
				require.NoError(b, err)
				b.Cleanup(func() { _ = unix.Close(descriptors[index]) })
				require.NoError(b, unix.SetsockoptInt(descriptors[index], unix.SOL_SOCKET, unix.SO_RCVBUF, 0))
			}
			links := make([]Link, linkCount)
			for index := range links {
				links[index].Properties = Properties{Delay: rand.N(100 * time.Millisecond), MbitPerSecond: 1000}
				for end := range 2 {
					links[index].Ends[end] = End{Socket: anyLoopbackPort, Relay: relays[(2*index+end)%relayCount]}
				}
			}
			emulator := startEmulator(b, shardCount, links...)
			addresses, batch, packetCount := emulator.GetAddresses(), []*packet{{length: 60}}, roundCount*2*linkCount
			var cpuTime time.Duration
			for b.Loop() {
				cpuTime += measureEmulatorTime(senderCount, packetCount, time.Second, 0, func(source *sender, step int) {
					end := step % (2 * linkCount)
					source.sendBatch(descriptors[end%relayCount], anyLoopbackPort.Addr(), addresses[end/2][end%2], batch)
				})
			}
			lateness := emulator.GetStatistics().Lateness
			b.ReportMetric(float64(lateness.GetQuantile(0.99).Microseconds()), "p99-late-µs")
			b.ReportMetric(cpuTime.Seconds()/b.Elapsed().Seconds(), "cores")
			b.ReportMetric(float64(packetCount*b.N)/b.Elapsed().Seconds(), "packets/s")
		})
	}
}

// measureEmulatorTime spreads stepCount calls of sendStep over duration, waits for drainTime, and
// returns the CPU time that the process used other than for the calls.
func measureEmulatorTime(senderCount, stepCount int, duration, drainTime time.Duration, sendStep func(source *sender, step int)) time.Duration {
	startTime, startCPUTime := time.Now(), getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	var senderTime atomic.Int64
	var senders sync.WaitGroup
	for senderIndex := range senderCount {
		senders.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			source, threadStartTime := &sender{}, getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
			for step := senderIndex; step < stepCount; step += senderCount {
				if early := time.Until(startTime.Add(duration * time.Duration(step) / time.Duration(stepCount))); early > 0 {
					_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(early+TimerGrid))), nil)
				}
				sendStep(source, step)
			}
			senderTime.Add(int64(getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - threadStartTime))
		})
	}
	senders.Wait()
	time.Sleep(drainTime)
	return getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID) - startCPUTime - time.Duration(senderTime.Load())
}

func getCPUTime(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now)
	return time.Duration(now.Nano())
}
