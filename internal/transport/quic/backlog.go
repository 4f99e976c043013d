package quic

// IsBacklogged reports whether many streams have been waiting to be sent for longer than a burst takes.
func (c *Connection) IsBacklogged() bool { return c.streams.scheduler.isBacklogged }
