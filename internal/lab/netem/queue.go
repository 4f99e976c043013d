//go:build linux

package netem

import (
	"math/rand/v2"
	"time"
)

// packet is a UDP payload in flight. Times in this package are durations since clockOrigin.
type packet struct {
	next    *packet
	dueTime time.Duration
	length  int
	payload [MaxPayloadBytes]byte
}

// packetPool is a free list. It never shrinks, so a burst no larger than an
// earlier one causes neither allocations nor page faults.
type packetPool struct {
	head *packet
}

func (p *packetPool) takePacket() *packet {
	if p.head == nil {
		return &packet{}
	}
	taken := p.head
	p.head, taken.next = taken.next, nil
	return taken
}

func (p *packetPool) releasePacket(released *packet) {
	released.next, p.head = p.head, released
}

// queue holds the packets in flight in one direction, in order of due time. It
// is bounded by the rate times the sum of MaxQueueDelay, delay and jitter.
type queue struct {
	properties Properties
	counters   Counters
	head, tail *packet
	busyUntil  time.Duration // When the last accepted packet has been serialized.
}

// offerPacket applies the link's properties to a payload that entered at arrivalTime.
func (q *queue) offerPacket(payload []byte, arrivalTime time.Duration, random *rand.Rand, pool *packetPool) {
	properties := &q.properties
	q.counters.Packets++
	q.counters.Bytes += uint64(len(payload))
	if properties.IsCut {
		q.counters.LostPackets++
		return
	}
	if q.busyUntil-arrivalTime > MaxQueueDelay || len(payload) > MaxPayloadBytes {
		q.counters.QueueDrops++
		return
	}
	q.busyUntil = max(q.busyUntil, arrivalTime) + properties.GetSerializationTime(len(payload))
	if properties.Loss > 0 && random.Float64() < properties.Loss {
		q.counters.LostPackets++
		return
	}
	dueTime := q.busyUntil + properties.Delay
	if properties.Jitter > 0 {
		dueTime += time.Duration(random.Int64N(int64(properties.Jitter)))
	}
	q.pushPacket(payload, dueTime, pool)
}

func (q *queue) pushPacket(payload []byte, dueTime time.Duration, pool *packetPool) {
	pushed := pool.takePacket()
	pushed.length = copy(pushed.payload[:], payload)
	if q.head == nil {
		pushed.dueTime = dueTime
		q.head = pushed
	} else {
		pushed.dueTime = max(dueTime, q.tail.dueTime)
		q.tail.next = pushed
	}
	q.tail = pushed
}

// popBatch appends to batch the due packets that one segmented send can carry:
// all of one length, except that the last may be shorter.
func (q *queue) popBatch(batch []*packet, now time.Duration) []*packet {
	for q.head != nil && q.head.dueTime <= now && len(batch) < maxSegments {
		if len(batch) > 0 && (q.head.length > batch[0].length || batch[len(batch)-1].length < batch[0].length) {
			break
		}
		batch = append(batch, q.head)
		q.head = q.head.next
	}
	return batch
}
