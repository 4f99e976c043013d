package quicloop

import (
	"runtime"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

// Encryption and the kernel's send path take half of a gateway's time. The loop therefore leaves both to other cores for the large
// turns of a peer. It still builds every packet, so announcements keep their priority. journal/gateway-cores.md has the alternatives.

// minOffloadedDatagrams is the turn that repays the wake-up of another thread.
const minOffloadedDatagrams = 16

// offloadedTurn is the output of one turn, before its encryption.
type offloadedTurn struct {
	mutex sync.Mutex // Guards the fields below, and is held while they are sent.
	batch udploop.Batch
	seals quic.DeferredSeals
}

var offloadedTurns = sync.Pool{New: func() any { return new(offloadedTurn) }}

// sendDatagrams returns once the turn has been sent, by this call or an earlier one.
func (t *offloadedTurn) sendDatagrams() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.seals.SealPackets()
	t.batch.SendTo(nil) // Each datagram names its socket.
}

// takeTurnLocked writes one turn of output. It expects a large one after a large one. The clients' endpoints have a loop per core instead.
func (c *Conn) takeTurnLocked(now *time.Duration) (datagramCount int) {
	if c.finishOffloadedTurnLocked(); c.hadLargeTurn {
		datagramCount = c.offloadTurnLocked(now)
	} else {
		datagramCount = c.writeDatagramsLocked(now, &c.loop.batch)
	}
	if datagramCount > 0 {
		c.hadLargeTurn = datagramCount >= minOffloadedDatagrams && !c.endpoint.servesClients() && runtime.GOMAXPROCS(0) > 1
	}
	return datagramCount
}

func (c *Conn) offloadTurnLocked(now *time.Duration) (datagramCount int) {
	t := offloadedTurns.Get().(*offloadedTurn)
	t.mutex.Lock() // The goroutine of its previous use may be yet to start.
	c.connection.DeferSeals(&t.seals)
	datagramCount = c.writeDatagramsLocked(now, &t.batch)
	c.connection.DeferSeals(nil)
	t.mutex.Unlock()
	if c.offloadedTurn = t; datagramCount >= minOffloadedDatagrams {
		go t.sendDatagrams()
	} else {
		c.finishOffloadedTurnLocked()
	}
	*now = c.loop.readClock()
	return datagramCount
}

// finishOffloadedTurnLocked keeps the connection's packets in order. The loop sends them itself if no other core has begun to.
func (c *Conn) finishOffloadedTurnLocked() {
	if t := c.offloadedTurn; t != nil {
		t.sendDatagrams()
		offloadedTurns.Put(t)
		c.offloadedTurn = nil
	}
}
