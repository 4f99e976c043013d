package quicloop

import (
	"bytes"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

// The kernel joins the datagrams of one source address into a message, and selects a shard by the first of them. If several
// connections share that address, the others reach the wrong shard, which would answer them with a stateless reset.

// shard is the input that an endpoint gets from the others on its port.
type shard struct {
	endpoint *Endpoint
	wake     func()

	mutex     sync.Mutex // Guards datagrams. It may be taken under any lock.
	datagrams []forwardedDatagram
}

type forwardedDatagram struct {
	data        []byte
	path        udploop.Path
	arrivalTime time.Time
}

// JoinShards makes endpoints, which share a port, pass each datagram to the one
// whose index is the first byte of its destination ID, modulo their number.
func JoinShards(endpoints []*Endpoint) {
	if len(endpoints) < 2 {
		return
	}
	shards := make([]*shard, len(endpoints))
	for index, e := range endpoints {
		shards[index] = &shard{endpoint: e}
		shards[index].wake = e.loop.AddHandler(shards[index].handleDatagrams)
	}
	for _, e := range endpoints {
		e.loop.mutex.Lock()
		e.shards = shards
		e.loop.mutex.Unlock()
	}
}

// findOtherShardLocked returns nil if e handles the datagram of header itself.
func (e *Endpoint) findOtherShardLocked(header *quic.Header) *shard {
	if len(e.shards) > 0 && len(header.DestinationID) > 0 {
		if s := e.shards[int(header.DestinationID[0])%len(e.shards)]; s.endpoint != e {
			return s
		}
	}
	return nil
}

// forwardDatagram drops datagram if the queue is full, as a socket does.
func (s *shard) forwardDatagram(datagram []byte, path udploop.Path, wait time.Duration) {
	s.mutex.Lock()
	if len(s.datagrams) < maxReceiveDatagrams && len(datagram) <= 2*quic.MaxDatagramBytes {
		s.datagrams = append(s.datagrams, forwardedDatagram{bytes.Clone(datagram), path, time.Now().Add(-wait)})
	}
	s.mutex.Unlock()
	s.wake()
}

func (s *shard) handleDatagrams() (next time.Time) {
	s.mutex.Lock()
	datagrams := s.datagrams
	s.datagrams = nil
	s.mutex.Unlock()
	e := s.endpoint
	e.loop.mutex.Lock()
	defer e.loop.mutex.Unlock()
	now := time.Now()
	for _, forwarded := range datagrams {
		forwarded.path.Socket = e.socket.Socket
		e.handleDatagramLocked(now.Sub(e.loop.startTime), now.Sub(forwarded.arrivalTime), forwarded.data, forwarded.path)
	}
	return time.Time{}
}
