//go:build linux

package netem

import (
	"encoding/binary"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A thread's wake-up costs as much as several packets, so only as many workers tick as the load needs. Each shard that
// has missed a tick activates a worker, and one is deactivated after deactivationTicks without that. See journal/lab-emulator.md.
const deactivationTicks = 2

// workerPool forwards the packets of the shards. In each tick, every active worker serves the shards that no other has.
type workerPool struct {
	shards  []*shard
	workers []*worker
	// The first activeCount workers tick. resizeTick is the tick of its last change.
	activeCount, resizeTick atomic.Int64
	// runningCount counts the workers that are not parked.
	runningCount atomic.Int64
	// pollDescriptors holds an eventfd, which requestStop writes, and each shard's epoll instance.
	pollDescriptors []unix.PollFd
	stopped         chan struct{}
	isStopped       atomic.Bool
}

// worker holds one thread's buffers.
type worker struct {
	wake     chan struct{}
	events   [maxEvents]unix.EpollEvent
	receiver receiver
	sender   sender
}

func newWorkerPool(shards []*shard, stopDescriptor int) *workerPool {
	p := &workerPool{shards: shards, stopped: make(chan struct{}), pollDescriptors: []unix.PollFd{{Fd: int32(stopDescriptor), Events: unix.POLLIN}}}
	for _, served := range shards {
		p.workers = append(p.workers, &worker{wake: make(chan struct{}, 1)})
		p.pollDescriptors = append(p.pollDescriptors, unix.PollFd{Fd: int32(served.epollDescriptor), Events: unix.POLLIN})
	}
	p.activeCount.Store(1)
	p.runningCount.Store(int64(len(shards)))
	return p
}

func (p *workerPool) requestStop() {
	p.isStopped.Store(true)
	close(p.stopped)
	_, _ = unix.Write(int(p.pollDescriptors[0].Fd), binary.NativeEndian.AppendUint64(nil, 1))
}

// runWorker runs until requestStop. While packets keep arriving it sleeps from tick to tick instead of waiting on the
// sockets: the kernel's timestamps make the time of the read irrelevant, and senders do not pay for a wake-up. It keeps
// its P through every call that returns within a tick: an ordinary call makes the runtime's monitor thread poll.
func (p *workerPool) runWorker(index int) {
	for !p.isStopped.Load() {
		if int64(index) >= p.activeCount.Load() {
			p.runningCount.Add(-1)
			select {
			case <-p.workers[index].wake:
			case <-p.stopped:
			}
			p.runningCount.Add(1)
			continue
		}
		tick := getTick(getMonotonicTime())
		hasReceived, hasBacklog := p.serveShards(index)
		if count := p.activeCount.Load(); count > 1 && tick-p.resizeTick.Load() >= deactivationTicks && p.resizeTick.Swap(tick) < tick {
			p.activeCount.CompareAndSwap(count, count-1)
		}
		if hasBacklog || index == 0 && !hasReceived && p.waitWhileIdle(tick) {
			continue
		}
		if remaining := time.Duration(tick+1)*TimerGrid - getMonotonicTime(); remaining > 0 {
			duration := unix.NsecToTimespec(int64(remaining))
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&duration)), 0, 0)
		}
	}
}

// serveShards starts at a shard of the worker's own, so that a shard tends to stay in one core's cache.
func (p *workerPool) serveShards(index int) (hasReceived, hasBacklog bool) {
	first := index * len(p.shards) / int(p.activeCount.Load())
	for offset := range p.shards {
		served, tick := p.shards[(first+offset)%len(p.shards)], getTick(getMonotonicTime())
		if hasReceived && served.servedTick.Load() < tick-1 {
			p.activateWorker(tick)
		}
		isReceiving, isBehind := served.serveTick(tick, p.workers[index])
		hasReceived, hasBacklog = hasReceived || isReceiving, hasBacklog || isBehind
	}
	return hasReceived, hasBacklog
}

func (p *workerPool) activateWorker(tick int64) {
	p.resizeTick.Store(tick)
	if count := p.activeCount.Load(); count < int64(len(p.workers)) && p.activeCount.CompareAndSwap(count, count+1) {
		select {
		case p.workers[count].wake <- struct{}{}:
		default:
		}
	}
}

// waitWhileIdle blocks until a packet arrives or is nearly due. It returns false at once if one is, or if another worker runs.
func (p *workerPool) waitWhileIdle(tick int64) bool {
	if p.runningCount.Load() > 1 || p.activeCount.Load() > 1 {
		return false
	}
	dueTick := int64(noDueTick)
	for _, served := range p.shards {
		dueTick = min(dueTick, served.dueTick.Load())
	}
	if dueTick <= tick+1 {
		return false
	}
	timeout := time.Duration(min(dueTick, tick+slotCount))*TimerGrid - getMonotonicTime()
	_, _ = unix.Ppoll(p.pollDescriptors, new(unix.NsecToTimespec(int64(max(timeout, 0)))), nil)
	for _, served := range p.shards {
		served.servedTick.Store(getTick(getMonotonicTime()) - 1) // The packet may have arrived in the tick that was just served.
	}
	return true
}
