package quic

import "time"

// AdvanceAcknowledgement makes an acknowledgement due at now if it would be due before resumeTime.
func (c *Connection) AdvanceAcknowledgement(now, resumeTime time.Duration) {
	if r := &c.application.received; r.ackDeadline < resumeTime {
		r.ackDeadline = min(now, r.ackDeadline)
	}
}
