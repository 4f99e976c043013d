package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/addressrace"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// dialer opens a session to one relay. timeout runs from the resolution of its host name.
// If accept is not nil, it returns the error of that.
type dialer func(ctx context.Context, timeout time.Duration, accept acceptor) (transport.Session, error)

// acceptor waits for the relay to accept session, and returns why it is of no use.
type acceptor func(ctx context.Context, session transport.Session) error

// newDialer returns a dialer that tries the other relays of the host name while it waits for an acceptance.
func newDialer(address string, getOptions func() clientquic.DialOptions) dialer {
	var minDuration atomic.Int64 // Of a successful dial. An attempt can outlive its race.
	minDuration.Store(int64(maxRoundTrip))
	return func(ctx context.Context, timeout time.Duration, accept acceptor) (transport.Session, error) {
		ctx, cancel := context.WithTimeout(ctx, resolutionTimeout+timeout)
		defer cancel()
		options := getOptions()
		options.HandshakeTimeout = timeout
		options.PortProbeDelay = time.Duration(minDuration.Load())*3/2 + clientquic.PortProbeInterval
		options.WaitForAcceptance = accept
		startTime := time.Now()
		session, err := clientquic.Dial(ctx, address, options)
		if err == nil {
			minDuration.Store(min(minDuration.Load(), int64(time.Since(startTime))))
		}
		return session, err
	}
}

// redirector returns the dialer of the address with index, with its host and port replaced by authority.
type redirector func(index int, authority string) dialer

// addressList dials a client's addresses with staggered starts. Each address
// repeats its own attempts, so one that does not answer delays no other.
type addressList struct {
	addresses []*relayAddress
	current   *relayAddress // Of the latest session.
	// destinations are the relays that the latest GOAWAY has named, until the next session begins.
	destinations []*relayAddress
	redirect     redirector // Nil if the client follows no GOAWAY.
	// accepting is that of the last session that ended without a refusal of the credentials, at acceptedUntil.
	accepting     *relayAddress
	acceptedUntil time.Time
}

type relayAddress struct {
	index  int
	dial   dialer
	isOnly bool // The client has no other address.

	mutex     sync.Mutex // Guards the fields below. An attempt can outlive its race.
	delays    backoff
	retryTime time.Time
}

func (a *relayAddress) String() string { return fmt.Sprint("address ", a.index+1) }

func (a *relayAddress) recordFailureLocked(err error) {
	a.delays.hasQuickRetries = a.isOnly
	a.retryTime = time.Now().Add(a.delays.getDelay(err))
}

func newAddressList(dialers []dialer, redirect redirector) *addressList {
	list := &addressList{redirect: redirect}
	for index, dial := range dialers {
		list.current = &relayAddress{index: index, dial: dial, isOnly: len(dialers) == 1}
		list.addresses = append(list.addresses, list.current)
	}
	return list
}

// setDestination takes only the hosts and the ports of a GOAWAY's uri. The scheme, the path, the credentials
// and the verification of the relay's certificate remain those of the current address.
func (l *addressList) setDestination(uri string) {
	if hosts := v1.ParseGoawayURL(uri); len(hosts) > 0 && l.redirect != nil {
		l.destinations = nil
		for _, host := range hosts {
			l.destinations = append(l.destinations, &relayAddress{index: l.current.index, dial: l.redirect(l.current.index, host)})
		}
	}
}

// listCandidates returns the first destination, the addresses from the one after the current one, and the other destinations.
func (l *addressList) listCandidates() []*relayAddress {
	nextIndex, firstCount := l.current.index+1, min(1, len(l.destinations))
	candidates := slices.Concat(l.destinations[:firstCount], l.addresses[nextIndex:], l.addresses[:nextIndex], l.destinations[firstCount:])
	if !slices.Contains(candidates, l.current) { // An earlier destination.
		candidates = append(candidates, l.current)
	}
	return candidates
}

// dialPolicy says how raceAddresses treats an attempt.
type dialPolicy struct {
	// accept is set if the client is going to leave a working session for the new one, or has just been refused.
	accept      acceptor
	isRetryable func(address *relayAddress, err error) bool
}

// dialFirstSession repeats only the attempts at a relay that is busy or out of service.
func (l *addressList) dialFirstSession(ctx context.Context) (transport.Session, error) {
	var isAnyBusy atomic.Bool
	startTime := time.Now()
	return l.raceAddresses(ctx, dialPolicy{isRetryable: func(_ *relayAddress, err error) bool {
		if _, isBusy := errors.AsType[*clientquic.BusyError](err); isBusy {
			isAnyBusy.Store(true)
		}
		// A relay that is busy enough to refuse may also leave an attempt unanswered.
		isTemporary := errors.Is(err, clientquic.ErrHandshakeRefused) || errors.Is(err, context.DeadlineExceeded)
		return isTemporary && (time.Since(startTime) < dialTimeout || isAnyBusy.Load() && time.Since(startTime) < maxBusyDialTime)
	}})
}

// redialCurrent dials the address of the latest session, which has ended with cause, until it accepts or refuses the credentials.
func (l *addressList) redialCurrent(ctx context.Context, cause error) (transport.Session, error) {
	l.recordSessionEnd(cause)
	isRetryable := func(_ *relayAddress, err error) bool { return !errors.Is(err, ErrUnauthorized) }
	return l.current.repeatAttempts(ctx, dialPolicy{isRetryable: isRetryable}, time.Now())
}

func (l *addressList) resetDelays() {
	for _, a := range l.addresses {
		a.mutex.Lock()
		a.delays, a.retryTime = backoff{}, time.Time{}
		a.mutex.Unlock()
	}
}

func (l *addressList) recordSessionEnd(cause error) {
	a := l.current
	if !hasErrorCode(cause, transport.CodeUnauthorized) {
		l.accepting, l.acceptedUntil = a, time.Now()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if hasErrorCode(cause, transport.CodeClosed) {
		// An attempt before the restart would be lost, and QUIC repeats it only after 200 ms.
		a.delays = backoff{drainEndTime: time.Now().Add(maxExitDelay), nextDelay: 2 * firstRetryDelay}
	}
	a.recordFailureLocked(cause)
}

// raceAddresses fails once each candidate has had an error that is not retryable.
func (l *addressList) raceAddresses(ctx context.Context, policy dialPolicy) (transport.Session, error) {
	type connection struct {
		session transport.Session
		address *relayAddress
	}
	startTime := time.Now()
	winner, err := addressrace.DialTargets(ctx, l.listCandidates(),
		func(ctx context.Context, a *relayAddress) (connection, error) {
			session, err := a.repeatAttempts(ctx, policy, startTime)
			return connection{session, a}, err
		}, func(loser connection) { loser.session.Close(transport.CodeCancelled, "") })
	if err == nil {
		l.current, l.destinations = winner.address, nil
	}
	return winner.session, err
}

func (a *relayAddress) repeatAttempts(ctx context.Context, policy dialPolicy, startTime time.Time) (transport.Session, error) {
	var lastErr error
	for timeout := dialTimeout - time.Since(startTime); ; timeout = dialTimeout {
		a.mutex.Lock()
		if lastErr != nil {
			a.recordFailureLocked(lastErr)
		}
		delay := time.Until(a.retryTime)
		a.mutex.Unlock()
		if !wait.Sleep(ctx, delay) {
			return nil, errors.Join(lastErr, ctx.Err())
		}
		session, err := a.attemptSession(ctx, timeout, policy.accept)
		if lastErr = err; err == nil || ctx.Err() != nil || !policy.isRetryable(a, err) {
			return session, err
		}
	}
}

func (a *relayAddress) attemptSession(ctx context.Context, timeout time.Duration, accept acceptor) (transport.Session, error) {
	session, err := a.dial(ctx, timeout, accept)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("no relay answered: %w", err)
	}
	return session, translateError(err)
}

// acceptConnectedRelay returns errIsolated, or the relay's refusal, which over raw QUIC follows the handshake. A relay
// answers or resets a request only on a session that it has accepted. One that is still open when ctx ends counts as accepted.
func acceptConnectedRelay(ctx context.Context, session transport.Session) error {
	err := probeRelay(ctx, session)
	if errors.Is(err, errIsolated) {
		session.Close(transport.CodeCancelled, "")
	}
	return err
}

// acceptAnyRelay is acceptConnectedRelay for a client without a session, which prefers an isolated relay to none.
func acceptAnyRelay(ctx context.Context, session transport.Session) error {
	if err := probeRelay(ctx, session); !errors.Is(err, errIsolated) {
		return err
	}
	return nil
}

var errIsolated = errors.New("the relay is cut off from its mesh")

// probeRelay returns the relay's refusal of session, or errIsolated.
func probeRelay(ctx context.Context, session transport.Session) error {
	stream, err := session.OpenStream(ctx)
	if err == nil {
		cancelStream := func() { transport.ResetStream(stream, transport.CodeCancelled) }
		defer cancelStream()
		defer context.AfterFunc(ctx, cancelStream)()
		_, _ = stream.Write([]byte{v1.StreamProbe}) // The read fails too.
		_, err = stream.Read(make([]byte, 1))
	}
	if closure, hasCode := errors.AsType[*transport.Error](err); hasCode && closure.IsSession {
		return err
	}
	if hasErrorCode(err, transport.CodeNoRoute) && session.GetProtocol() == transport.ProtocolClient {
		return errIsolated
	}
	return context.Cause(session.Context())
}
