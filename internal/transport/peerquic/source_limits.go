package peerquic

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

var (
	// hostHandshakeLimit applies to each host that has answered a Retry, and to all other senders together.
	hostHandshakeLimit = quicloop.RateLimit{Interval: time.Second / 64, BurstCount: quicloop.MaxPendingCount}
	// addressHandshakeLimit keeps one socket from using up the limit of its host.
	addressHandshakeLimit = quicloop.RateLimit{Interval: time.Second / 8, BurstCount: 16}
)

// sourceLimits bound the work for senders that have shown no credential, so that each leaves capacity to the others. They belong to the loop.
type sourceLimits struct {
	unvalidatedHandshakes             quicloop.TokenBucket
	hostHandshakes, addressHandshakes quicloop.RateTable
}

// admitDial answers with a Retry beyond the limit of unvalidated senders.
func (e *Endpoint) admitDial(dial quicloop.IncomingDial) quicloop.Admission {
	l, now := &e.sourceLimits, dial.Time
	if !dial.IsValidated && !l.unvalidatedHandshakes.TakeToken(now, hostHandshakeLimit) {
		return quicloop.Admission{NeedsRetry: true}
	}
	if dial.IsValidated {
		host := quicloop.FindBucket(&l.hostHandshakes, transport.GetHostPrefix(dial.Source.Addr()))
		if !host.HasToken(now, hostHandshakeLimit) || !quicloop.FindBucket(&l.addressHandshakes, dial.Source).TakeToken(now, addressHandshakeLimit) {
			return quicloop.Admission{}
		}
		host.TakeToken(now, hostHandshakeLimit)
	}
	return quicloop.Admission{HandleResult: e.handleIncomingConnection}
}
