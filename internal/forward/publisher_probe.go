package forward

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A browser answers pings while the page's script is too busy to open the streams of its last groups.
// Only that script can answer an announce request, so the answer shows that it has processed its earlier events.

const (
	// publisherProbeTimeout is the age at which an unanswered probe counts as ignored. It is below stallTimeout, so that is no loss.
	publisherProbeTimeout = 10 * time.Second
	// probeCreditTimeout is how long a probe waits for stream credit. It is below teardownDelay, so the wait delays no completion.
	probeCreditTimeout = 100 * time.Millisecond
)

// publisherProbe is an announce request for one name. A session has at most one that is pending.
type publisherProbe struct {
	startTime time.Time
	ctx       context.Context // Done at the answer, or after publisherProbeTimeout.
}

// startPublisherProbe returns the pending probe, or else a new one for name.
func (s *Session) startPublisherProbe(name string) *publisherProbe {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.publisherProbe != nil {
		return s.publisherProbe
	}
	ctx, cancel := context.WithTimeout(s.transport.Context(), publisherProbeTimeout)
	s.publisherProbe = &publisherProbe{startTime: time.Now(), ctx: ctx}
	go func() {
		defer cancel()
		s.sendPublisherProbe(name)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.publisherProbe = nil
	}()
	return s.publisherProbe
}

// sendPublisherProbe returns at the first byte, FIN or reset from the publisher, or if the session has no stream credit.
func (s *Session) sendPublisherProbe(name string) {
	ctx, cancel := context.WithTimeout(s.transport.Context(), probeCreditTimeout)
	defer cancel()
	stream, err := s.transport.OpenStream(ctx)
	if err != nil {
		return
	}
	defer transport.ResetStream(stream, transport.CodeCancelled)
	prefix, _ := v1.CutPrefix(name, s.config.Root)
	_, _ = stream.Write(v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{Prefix: prefix}))
	_ = stream.Close() // A publisher that has ended name answers only this FIN.
	_, _ = stream.Read(make([]byte, 1))
}

// waitForAnswers is waitForRoundTrips, but a WebTransport publisher must also answer a probe. The round trips are repeated after a late answer.
func (u *upstream) waitForAnswers() error {
	if !u.session.config.IsWebTransportClient {
		return u.waitForRoundTrips()
	}
	startTime, name := time.Now(), u.track.broadcast.name
	probe := u.session.startPublisherProbe(name)
	if probe.startTime.Before(startTime) { // Its answer may precede the FIN of u.
		<-probe.ctx.Done()
		probe = u.session.startPublisherProbe(name)
	}
	if err := u.waitForRoundTrips(); err != nil || probe.ctx.Err() != nil {
		return err
	}
	<-probe.ctx.Done()
	return u.waitForRoundTrips()
}
