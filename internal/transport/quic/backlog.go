package quic

// IsBacklogged reports whether many streams have been waiting to be sent for longer than a burst takes.
func (c *Connection) IsBacklogged() bool { return c.streams.scheduler.isBacklogged }

// GetBacklog returns the incoming streams that have not been accepted, and the bytes that have arrived in them
// and in all others and have not been read. Those include the gaps before data that arrived out of order.
func (c *Connection) GetBacklog() (streamCount int, unreadBytes int64) {
	return c.streams.unacceptedCount, c.streams.flow.receivedBytes - c.streams.flow.consumedBytes
}

// GetHeldOutput returns what the application has done with, and the peer has not
// acknowledged: the streams that were finished or reset, and the sent bytes and datagrams that are still buffered.
func (c *Connection) GetHeldOutput() (streamCount int, byteCount int64) {
	return int(c.streams.endedCount), c.streams.flow.heldBytes + int64(len(c.datagrams.output.data))
}
