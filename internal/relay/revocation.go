package relay

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// maxRenewalLead is how long before the expiry of a replaced certificate its links may be renewed.
// Certificates are often issued together, and their links should not all close at one time.
const maxRenewalLead = time.Hour

// enforcePeerCertificates closes session once a new handshake with the same certificates would
// fail, because of a reload or an expiry. It returns when the session has ended.
func (r *Relay) enforcePeerCertificates(session transport.PeerSession) {
	presented := r.credentials.GetCredentials()
	for {
		credentials, replaced := r.credentials.WatchCredentials()
		deadline, err := credentials.GetPeerExpiry(session.GetPeerCertificates())
		if err != nil {
			r.logger.Warn("closing a link whose certificate is no longer valid", "peer", session.GetPeerName(), "error", err)
			session.Close(transport.CodeUnauthorized, fmt.Sprint("no longer accepted: ", err))
			return
		}
		var expired, renewalDue <-chan time.Time
		if !credentials.IsDev() {
			expired, renewalDue = time.After(time.Until(deadline)), time.After(getRenewalDelay(presented, credentials))
		}
		select {
		case <-replaced:
		case <-expired:
		case <-renewalDue:
			session.Close(transport.CodeClosed, "the certificate that this relay presented for the link is expiring")
			return
		case <-session.Context().Done():
			return
		}
	}
}

// getRenewalDelay returns how long a link on which the relay has presented these credentials may last.
func getRenewalDelay(presented, current *identity.Credentials) time.Duration {
	delay := time.Until(presented.Certificate.Leaf.NotAfter)
	if slices.EqualFunc(presented.Certificate.Certificate, current.Certificate.Certificate, bytes.Equal) {
		return delay
	}
	// An issuer can expire before the leaf. presented.Expiry is outdated if a reload has renewed the root.
	if chain, err := x509.ParseCertificates(slices.Concat(presented.Certificate.Certificate...)); err == nil {
		if expiry, err := current.GetPeerExpiry(chain); err == nil {
			delay = time.Until(expiry)
		}
	}
	if lead := min(delay/2, maxRenewalLead); lead > 0 {
		return delay - rand.N(lead)
	}
	return delay
}

// closeRevokedClients must be called after the authenticator's policy has been replaced.
func (r *Relay) closeRevokedClients() {
	for _, c := range r.listClients() {
		c.closeIfRevoked()
	}
}

// closeIfRevoked must also be called once c is in Relay.clients, since a reload can follow its handshake.
func (c *client) closeIfRevoked() {
	if c.relay.health.lacksDocument.Load() { // It was admitted between the bind and the cordon.
		go c.session.Close(transport.CodeClosed, errAwaitingSource.Error())
	} else if err := c.relay.authenticator.CheckGrant(c.grant); err != nil {
		c.relay.logLimited("closing a client session whose credentials are no longer valid",
			"address", c.session.GetRemoteAddress().String(), "subject", c.grant.Subject, "error", err)
		go c.session.Close(transport.CodeUnauthorized, err.Error()) // Closing can wait for the network.
	}
}
