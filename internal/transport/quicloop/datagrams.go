package quicloop

// GetMaxDatagramPayload implements transport.DatagramSession.
func (c *ClientConn) GetMaxDatagramPayload() int {
	defer c.lockLoop().unlockLoop(nil)
	return c.streams.GetMaxDatagramPayload()
}

// SendDatagram implements transport.DatagramSession.
func (c *ClientConn) SendDatagram(header, payload []byte) (err error) {
	defer c.lockLoop().unlockLoop(&err)
	c.activateLocked()
	return c.streams.QueueDatagram(header, payload)
}

// SetDatagramHandler implements transport.DatagramSession.
func (c *ClientConn) SetDatagramHandler(onDatagram func(data []byte)) {
	defer c.lockLoop().unlockLoop(nil)
	c.streams.SetDatagramHandler(func(data []byte) { c.loop.events.addMessage(onDatagram, data) })
}
