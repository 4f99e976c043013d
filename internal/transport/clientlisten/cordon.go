package clientlisten

import "github.com/relaymesh/relaymesh/internal/quota"

var errCordoned = &quota.Refusal{Reason: quota.ReasonCordoned, Description: "the relay is cordoned"}

// SetCordoned makes the listener refuse new sessions, or accept them again. Established sessions
// continue. A QUIC client is refused during its handshake, so it never mistakes the relay for a usable one.
func (l *Listener) SetCordoned(isCordoned bool) { l.isCordoned.Store(isCordoned) }

// checkCordon records and returns the refusal of a new client while the listener is cordoned.
func (l *Listener) checkCordon(remoteAddress string) error {
	if !l.isCordoned.Load() {
		return nil
	}
	l.recordRefusal(remoteAddress, errCordoned.Reason, errCordoned)
	return errCordoned
}
