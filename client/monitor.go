package client

import (
	"context"
	"errors"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// isolationCheckPeriod is how often a client with other addresses asks whether its relay is isolated.
const isolationCheckPeriod = 5 * time.Second

var (
	errNoAcknowledgement = errors.New("the relay acknowledges no packet")
	errNoRuns            = errors.New("a move to the relay can restart the client's broadcasts")
)

// acceptContinuingRelay is acceptConnectedRelay for a relay that continues the broadcasts of a publisher that has moved.
func acceptContinuingRelay(ctx context.Context, session transport.Session) error {
	if session.GetProtocol() != transport.ProtocolClient {
		session.Close(transport.CodeCancelled, "")
		return errNoRuns
	}
	return acceptConnectedRelay(ctx, session)
}

// monitorSession returns a session with another relay if that of current is isolated, or does not hear this publisher.
// Otherwise it returns once current is silent, has ended or got GOAWAY, or the client has stopped.
func (c *Client) monitorSession(current *moqclient.Session) (next transport.Session, reported *silence) {
	ctx, cancel := context.WithCancel(c.ctx)
	result := make(chan *silence)
	go func() {
		var received *silence
		select {
		case received = <-c.silences:
		case <-current.Context().Done():
		case <-current.GetGoaway():
		case <-ctx.Done():
		}
		cancel()
		result <- received
	}()
	if next = c.findUsableRelay(ctx, current); next != nil {
		cancel()
	}
	if reported = <-result; next != nil && reported != nil {
		reported.cancel()
	}
	return next, reported
}

// findUsableRelay returns nil once ctx is done, or at once if the client has no other address.
func (c *Client) findUsableRelay(ctx context.Context, current *moqclient.Session) transport.Session {
	mayLeave := true // A new session has no names that could end.
	startTime := time.Now()
	var failureTime time.Time // Of the first of the latest failed checks.
	for canMove := len(c.addresses.addresses) > 1 && current.HasRecords(); canMove && ctx.Err() == nil; {
		cause := c.checkRelay(ctx, current)
		if cause == nil {
			mayLeave, failureTime = false, time.Time{}
			continue
		}
		if failureTime.IsZero() {
			failureTime = time.Now()
		}
		mayLeave = mayLeave || c.hasStaleLeases(current)
		if !mayLeave && c.publisher.CountBroadcasts() == 0 { // The publishers of this relay go first, or the next one would lack their names.
			mayLeave = true
			c.waitForStaleLeases(ctx, current, isolationCheckPeriod+time.Second)
			continue
		}
		accept, isNewSession := acceptConnectedRelay, failureTime.Sub(startTime) < 2*maxRoundTrip
		if !isNewSession && time.Since(failureTime) < staleLimit { // The names may yet survive here.
			accept = acceptContinuingRelay
		}
		dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
		next, err := c.addresses.raceAddresses(dialContext, dialPolicy{accept: accept, isRetryable: func(*relayAddress, error) bool { return false }})
		if cancelDial(); err == nil {
			if c.logger.Info("moved to another relay", "cause", cause); errors.Is(cause, errIsolated) {
				c.recordIsolation(current)
			}
			return next
		}
		if errors.Is(cause, errIsolated) {
			wait.Sleep(ctx, isolationCheckPeriod)
		}
	}
	return nil
}

// checkRelay returns errIsolated at once, errNoAcknowledgement as soon as that holds, or nil after isolationCheckPeriod.
func (c *Client) checkRelay(ctx context.Context, current *moqclient.Session) error {
	session := current.GetTransport()
	for endTime, needsProbe := time.Now().Add(isolationCheckPeriod), true; time.Now().Before(endTime) && ctx.Err() == nil; {
		if needsProbe {
			if err := c.probeUplink(ctx, session); err != nil {
				return err
			}
		}
		sampleID, isPublisher := getSampleID(session), c.publisher.CountBroadcasts() > 0
		isStale := c.waitForStaleLeases(ctx, current, keepAlivePeriod)
		if !isStale && isPublisher && getSampleID(session) == sampleID {
			sendPing(session)
			isStale = c.waitForStaleLeases(ctx, current, keepAlivePeriod)
		}
		needsProbe = isStale || isPublisher && getSampleID(session) == sampleID
	}
	return nil
}

// probeUplink asks for the state of the relay. A relay that is only busy still acknowledges packets.
// The idle timeout does not notice a cut of the uplink, because the relay's pings keep arriving.
func (c *Client) probeUplink(ctx context.Context, session transport.Session) error {
	probeContext, cancel := context.WithTimeout(ctx, 2*maxRoundTrip)
	defer cancel()
	sampleID := getSampleID(session)
	switch err := probeRelay(probeContext, session); {
	case errors.Is(err, errIsolated):
		return err
	case ctx.Err() == nil && probeContext.Err() != nil && getSampleID(session) == sampleID && c.publisher.CountBroadcasts() > 0:
		return errNoAcknowledgement
	}
	return nil
}

// getSampleID returns a value that changes with each acknowledgement, unless its round trip equals the previous one.
func getSampleID(session transport.Session) int64 {
	if client, isClient := session.(transport.ClientSession); isClient {
		return client.GetPinger().GetMeasurement().SampleID
	}
	return 0
}

func sendPing(session transport.Session) {
	if client, isClient := session.(transport.ClientSession); isClient {
		client.GetPinger().SendProbe()
	}
}
