package quicloop

import (
	"bytes"
	"math/rand/v2"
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

// A dialer selects its shard with its first destination ID, while admission measures the whole process. A shard
// with far more than the mean number of connections therefore sends new ones to another, with a Retry.

// minShardExcess, beyond a quarter of the mean, is more than random IDs cause.
const minShardExcess = 32

func (e *Endpoint) getShardLimitLocked() int {
	totalCount := 0
	for _, s := range e.shards {
		totalCount += s.endpoint.CountConnections()
	}
	return totalCount*5/4/len(e.shards) + minShardExcess
}

// isCrowdedLocked allows further dials that a Retry has sent here before the limit was reached. Its token can be replayed.
func (e *Endpoint) isCrowdedLocked(isValidated bool) bool {
	if len(e.shards) == 0 {
		return false
	} else if isValidated {
		return e.CountConnections() > e.getShardLimitLocked()+MaxPendingCount
	}
	return e.CountConnections() > e.getShardLimitLocked()
}

// selectRetryShardLocked returns the index of a random shard that is not crowded.
func (e *Endpoint) selectRetryShardLocked() int {
	if len(e.shards) == 0 {
		return 0
	}
	firstIndex, limit := rand.IntN(len(e.shards)), e.getShardLimitLocked()
	for offset := range e.shards {
		if index := (firstIndex + offset) % len(e.shards); e.shards[index].endpoint.CountConnections() <= limit {
			return index
		}
	}
	return firstIndex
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
