package quicloop

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// QueueRoutine implements transport.PeerSession.
func (c *Conn) QueueRoutine(queuedStream transport.QueuedStream, data []byte) (err error) {
	defer c.lockLoop().unlockLoop(&err)
	c.activateLocked()
	return queuedStream.(*stream).state.QueueRoutine(data)
}

// SendRoutineMessage implements transport.PeerSession.
func (c *Conn) SendRoutineMessage(data []byte) (err error) {
	defer c.lockLoop().unlockLoop(&err)
	c.activateLocked()
	return c.connection.SendRoutineMessage(data)
}

// GetInputWait implements transport.PeerSession.
func (c *Conn) GetInputWait() time.Duration { return time.Duration(c.inputWait.Load()) }

// recordArrivalLocked returns the time at which the connection must handle a datagram that was read at now, after wait.
// It never decreases, although the two queues of a socket can reorder datagrams.
func (c *Conn) recordArrivalLocked(now, wait time.Duration) time.Duration {
	if c.arrivalTime = max(c.arrivalTime, now-wait); c.GetInputWait() != now-c.arrivalTime {
		c.inputWait.Store(int64(now - c.arrivalTime))
	}
	return c.arrivalTime
}
