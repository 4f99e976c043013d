//go:build linux

// Package netem emulates wide-area links between processes with a UDP proxy.
//
// A link has two ends, each with one address. The relay at an end uses that
// address as its peer's: what it sends there is delayed, and leaves the
// address of the other end towards the other relay. Packets in flight therefore
// survive their sender, and the relays need no support for emulation.
package netem

import (
	"fmt"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Constants of the emulated network.
const (
	// TimerGrid is the interval at which a busy emulator delivers packets. It adds
	// up to this much to each link's delay and never subtracts from it.
	TimerGrid = time.Millisecond
	// MaxQueueDelay is the length of a rate-limited direction's drop-tail queue.
	MaxQueueDelay = 100 * time.Millisecond
	// MaxPayloadBytes is the UDP payload of a 1,500-byte IPv4 packet. Larger packets are dropped.
	MaxPayloadBytes = 1500 - headerBytes

	headerBytes = 28 // IPv4 and UDP headers, which count against the rate.
)

// Properties describe one direction of a link.
type Properties struct {
	Delay time.Duration
	// Jitter is the upper bound of a uniform extra delay per packet. A packet
	// never overtakes an earlier one.
	Jitter        time.Duration
	Loss          float64 // Probability per packet.
	MbitPerSecond float64 // Must be positive.
	IsCut         bool    // Drops every packet, including those in flight.
}

// GetSerializationTime returns how long a UDP payload of byteCount bytes occupies the link.
func (p Properties) GetSerializationTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount+headerBytes) * 8e3 / p.MbitPerSecond)
}

// End is one end of a link. Addresses are IPv4.
type End struct {
	// Socket is the address that the relay uses for its peer. With port 0, the
	// emulator selects a loopback address, on a socket that other ends share.
	Socket netip.AddrPort
	// Relay is where packets are delivered, until a packet arrives from another
	// loopback address: replies follow a relay that dials from an ephemeral port.
	Relay netip.AddrPort
	// IsRemote means that another emulator owns Socket, and emulates the
	// direction that starts there.
	IsRemote bool
}

// Link is a link's two ends and the initial properties of both directions.
type Link struct {
	Ends       [2]End
	Properties Properties
}

// Config describes an emulated network.
type Config struct {
	Links      []Link
	ShardCount int    // The most forwarding threads; at least 1.
	Seed       uint64 // Seeds loss and jitter.
}

// Direction identifies the packets that enter a link at one end.
type Direction struct {
	LinkIndex int
	EndIndex  int
}

// Emulator forwards the packets of a set of links. It is safe for concurrent use.
type Emulator struct {
	shards         []*shard
	links          [][2]*port
	workers        *workerPool
	running        sync.WaitGroup
	stopDescriptor int
}

// Start opens the sockets of all links and starts forwarding.
func Start(config Config) (*Emulator, error) {
	emulator := &Emulator{}
	var err error
	if emulator.stopDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	if err := emulator.openSockets(config); err != nil {
		emulator.closeDescriptors()
		return nil, err
	}
	emulator.workers = newWorkerPool(emulator.shards, emulator.stopDescriptor)
	for index := range emulator.shards {
		emulator.running.Go(func() { emulator.workers.runWorker(index) })
	}
	return emulator, nil
}

func (e *Emulator) openSockets(config Config) error {
	for index := range config.ShardCount {
		shard, err := newShard(config.Seed, uint64(index))
		if err != nil {
			return err
		}
		e.shards = append(e.shards, shard)
	}
	for index, link := range config.Links {
		ports, err := e.getShard(index).addLink(link)
		if err != nil {
			return fmt.Errorf("link %d: %w", index, err)
		}
		e.links = append(e.links, ports)
	}
	return nil
}

func (e *Emulator) getShard(linkIndex int) *shard {
	return e.shards[linkIndex%len(e.shards)]
}

// GetAddresses returns the socket address of each end of each link.
func (e *Emulator) GetAddresses() [][2]netip.AddrPort {
	addresses := make([][2]netip.AddrPort, len(e.links))
	for index, ports := range e.links {
		addresses[index] = [2]netip.AddrPort{ports[0].Socket, ports[1].Socket}
	}
	return addresses
}

// SetProperties replaces the properties of one direction.
func (e *Emulator) SetProperties(direction Direction, properties Properties) {
	shard := e.getShard(direction.LinkIndex)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	e.links[direction.LinkIndex][direction.EndIndex].queue.properties = properties
}

// GetStatistics returns the counters since Start.
func (e *Emulator) GetStatistics() Statistics {
	statistics := Statistics{Links: make([][2]Counters, len(e.links))}
	for shardIndex, shard := range e.shards {
		shard.mutex.Lock()
		for index := shardIndex; index < len(e.links); index += len(e.shards) {
			ports := e.links[index]
			statistics.Links[index] = [2]Counters{ports[0].queue.counters, ports[1].queue.counters}
		}
		for bucket, count := range shard.lateness {
			statistics.Lateness[bucket] += count
		}
		shard.mutex.Unlock()
	}
	return statistics
}

// Close stops forwarding and closes all sockets.
func (e *Emulator) Close() {
	e.workers.requestStop()
	e.running.Wait()
	e.closeDescriptors()
}

func (e *Emulator) closeDescriptors() {
	_ = unix.Close(e.stopDescriptor)
	for _, shard := range e.shards {
		shard.closeDescriptors()
	}
}
