package quic

import (
	"bytes"
	"context"
	"crypto/tls"
	"time"
)

// TLSJob is one step of a client's TLS handshake, which can take a millisecond of CPU time.
type TLSJob struct {
	tls     *tls.QUICConn
	level   tls.QUICEncryptionLevel
	data    []byte
	isFirst bool
	err     error
}

// TakeTLSJob returns the step that the input so far allows, or nil. It is due after Accept, HandleDatagram and
// FinishTLSJob at an endpoint with a ClientProfile. The caller runs the job, and then passes it to FinishTLSJob.
func (c *Connection) TakeTLSJob() *TLSJob {
	h := c.handshake
	if h == nil || h.hasJob || c.closure.err != nil {
		return nil
	}
	for _, level := range h.getLevels() {
		if data := level.input.peekData(); level.hasWholeFlight() {
			job := &TLSJob{tls: h.tls, level: level.tlsLevel, data: bytes.Clone(data), isFirst: !h.isTLSStarted}
			level.input.discardData(len(data))
			h.hasJob, h.isTLSStarted = true, true
			return job
		}
	}
	return nil
}

// hasWholeFlight waits for the client's Finished message, so that no handshake holds a parsed certificate until its timeout.
func (l *handshakeLevel) hasWholeFlight() bool {
	const messageFinished = 20
	for data := l.input.peekData(); getTLSMessageBytes(data) > 0; data = data[getTLSMessageBytes(data):] {
		if l.packetType == packetInitial || data[0] == messageFinished {
			return true
		}
	}
	return false
}

// Run may be called on any goroutine, concurrently with the connection's methods. The ctx
// of a connection's first job is that of its tls.ClientHelloInfo, and its end fails the handshake.
func (j *TLSJob) Run(ctx context.Context) {
	if j.isFirst {
		j.err = j.tls.Start(ctx)
	}
	if j.err == nil {
		j.err = j.tls.HandleData(j.level, j.data)
	}
}

// FinishTLSJob applies the result of job. It must be called even if the connection has ended.
func (c *Connection) FinishTLSJob(now time.Duration, job *TLSJob) {
	if c.handshake.hasJob = false; c.closure.err != nil {
		c.handshake.stopTLS()
		return
	}
	c.handleError(c.handleTLSResult(now, job.err))
	c.handleEarlyPackets(now)
}

// stopTLS ends the goroutine of package tls, unless a job is using it.
func (h *handshake) stopTLS() {
	if !h.hasJob {
		_ = h.tls.Close() // It returns the handshake's error.
	}
}
