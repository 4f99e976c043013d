// Package client publishes, watches and subscribes to broadcasts on a relaymesh
// relay. A Client reconnects by itself, and then publishes, watches and
// subscribes again.
//
// A broadcast has a name, such as "live/alice", and contains named tracks. A
// track is a series of groups, and a group is a series of frames. Each time a
// publisher starts a name is one publication, with its own ID.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

const (
	// A silent relay is noticed within silenceDetectionTime. Its broadcasts stay
	// live for reconnectGrace more, unless their leases end first.
	keepAlivePeriod      = 500 * time.Millisecond
	idleTimeout          = 2 * time.Second
	reconnectGrace       = 2 * time.Second
	silenceDetectionTime = 2*keepAlivePeriod + idleTimeout

	dialTimeout = 3 * time.Second
	// maxRoundTrip is assumed for an address that has never answered.
	maxRoundTrip = 750 * time.Millisecond
	// resolutionTimeout lets a resolver with default settings reach its third DNS server.
	resolutionTimeout = 15 * time.Second
	// maxRestartTime is how long a client waits for the relay that has accepted its credentials, if another refuses them.
	maxRestartTime = time.Minute
	// connectionWindowBytes holds the unread input of 30 Watch calls whose handlers block, and leaves 16 MiB to the other streams.
	connectionWindowBytes = 256 << 20
	// maxBoundNames keeps a publisher of a large table from sending two further messages per start.
	maxBoundNames = 1024
	// sessionOverlap is how long a session outlives its replacement: the time in which a
	// new publication reaches every relay, so that it takes over before the old one ends.
	sessionOverlap = 3 * time.Second
)

var (
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("client is closed")
	// ErrUnauthorized means that the relay refused the credentials, or that they do not grant a name.
	ErrUnauthorized = errors.New("unauthorized")
	// ErrOverloaded means that a relay refused or ended a subscription for lack of CPU time or memory.
	ErrOverloaded = errors.New("the relay is overloaded")
)

// Options configure a Client. The zero value connects without credentials and
// verifies the relay against the system's certificate authorities.
type Options struct {
	// TLS verifies the relay, and may hold a client certificate.
	TLS *tls.Config
	// GetTLS, if set, replaces TLS. It is called before each connection attempt, concurrently,
	// so that a reconnection uses renewed certificates and certificate authorities.
	GetTLS func() *tls.Config
	// Token is a JWT. It requires https:// addresses.
	Token string
	// FallbackAddresses are other relays of the same mesh. They are tried in turn, all within 750 ms, after a
	// failure, and when a relay drains: the client then connects before it leaves that relay, and first tries the one that it names.
	FallbackAddresses []string
	// Logger records lost and restored connections. Nil discards the records.
	Logger *slog.Logger
}

// Client is a connection to a mesh. It is safe for concurrent use.
type Client struct {
	ctx       context.Context
	cancel    context.CancelCauseFunc
	logger    *slog.Logger
	addresses *addressList
	publisher *moqclient.Publisher
	refusals  chan error
	silences  chan *silence // From watchSilence to monitorSession.

	connectionClock connectionClock

	// deliveryContext outlives ctx while a closing client delivers its last frames.
	deliveryContext context.Context
	stopDelivery    context.CancelFunc
	// sessionStartMutex orders the start of a session and Close. It is taken before mutex.
	sessionStartMutex sync.Mutex

	// mutex also guards the entries and reference counts of the views.
	mutex         sync.Mutex
	session       *moqclient.Session // The latest, which may have ended.
	sessionChange chan struct{}      // Closed and replaced with session.
	views         map[*view]struct{}
	followedNames map[string]*followedName
	tombstones    tombstoneSet
	// replacementTime is when session replaced another, or zero.
	replacementTime time.Time
	// isolatedSession is the last that the client has left for an isolation, or nil.
	// minOverlapEnd keeps the names at its relay until the other clients have left it too.
	isolatedSession *moqclient.Session
	minOverlapEnd   time.Time
	// retiringSessions holds the sessions that were replaced and are still open, and those of returnToOrigin.
	retiringSessions map[*moqclient.Session]struct{}
}

// Dial connects to the relay at address: HOST:PORT for QUIC, or
// https://HOST:PORT/PATH for WebTransport, where names are relative to PATH. It
// fails if no address answers within 3 s of its resolution, or if busy relays refuse it for a minute.
// ctx applies to this first connection only.
func Dial(ctx context.Context, address string, options Options) (*Client, error) {
	var dialers []dialer
	var targets []url.URL
	for _, address := range append([]string{address}, options.FallbackAddresses...) {
		target, err := clientquic.ParseAddress(address)
		if err != nil {
			return nil, err
		}
		if options.Token != "" {
			if target.Scheme != "https" {
				return nil, fmt.Errorf("a token requires WebTransport: use the address https://%s", target.Host)
			}
			target.RawQuery = url.Values{"jwt": {options.Token}}.Encode()
		}
		dialers, targets = append(dialers, newDialer(target.String(), options.getDialOptions)), append(targets, *target)
	}
	redirect := func(index int, authority string) dialer {
		target := targets[index]
		target.Host = authority
		return newDialer(target.String(), options.getDialOptions)
	}
	return startClient(ctx, dialers, redirect, options.Logger)
}

func (o Options) getDialOptions() clientquic.DialOptions {
	if o.GetTLS != nil {
		return newDialOptions(o.GetTLS())
	}
	return newDialOptions(o.TLS)
}

func newDialOptions(tlsConfig *tls.Config) clientquic.DialOptions {
	return clientquic.DialOptions{
		TLS: tlsConfig, KeepAlivePeriod: keepAlivePeriod, IdleTimeout: transportIdleTimeout, ConnectionWindowBytes: connectionWindowBytes, OffersExtensions: true,
	}
}

func startClient(ctx context.Context, dialers []dialer, redirect redirector, logger *slog.Logger) (*Client, error) {
	c := &Client{
		logger:        cmp.Or(logger, slog.New(slog.DiscardHandler)),
		addresses:     newAddressList(dialers, redirect),
		publisher:     moqclient.NewPublisher(),
		refusals:      make(chan error, maxUnreadRefusals),
		silences:      make(chan *silence),
		sessionChange: make(chan struct{}),
		views:         map[*view]struct{}{},
		followedNames: map[string]*followedName{},

		retiringSessions: map[*moqclient.Session]struct{}{},
	}
	connection, err := c.addresses.dialFirstSession(ctx)
	if err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.deliveryContext, c.stopDelivery = context.WithCancel(context.Background())
	go c.maintainSession(c.startSession(connection))
	return c, nil
}

// Context is cancelled when the client stops for good. Its cause is ErrClosed
// or wraps ErrUnauthorized, as after the expiry of a token.
func (c *Client) Context() context.Context { return c.ctx }

// logSessionStart writes the record by which the lab follows a client's moves.
func (c *Client) logSessionStart(connection transport.Session) {
	c.logger.Debug("session started", "relay", connection.GetRemoteAddress())
}

func (c *Client) startSession(connection transport.Session) *moqclient.Session {
	c.logSessionStart(connection)
	options := moqclient.Options{Publisher: c.publisher, OnRefusal: c.queueRefusal, HasPublisherLeft: c.hasPublisherLeft, MaxBoundNames: maxBoundNames, ReportsMove: true}
	dial := c.addresses.current.dial
	options.OnLostOrigin = func(ctx context.Context, lost *moqclient.Session) { c.returnToOrigin(ctx, lost, dial) }
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session != nil && c.session.Context().Err() == nil {
		options.Previous = c.session
		c.retireSessionLocked(c.session)
	}
	if c.session != nil {
		c.replacementTime = time.Now()
	}
	session := c.newSession(connection, options)
	c.connectionClock.addSession(session.Context())
	close(c.sessionChange)
	c.session, c.sessionChange = session, make(chan struct{})
	return session
}

func (c *Client) newSession(connection transport.Session, options moqclient.Options) *moqclient.Session {
	session := moqclient.NewSession(connection, options)
	if abandoner, canAbandon := connection.(clientquic.Abandoner); canAbandon {
		go c.watchSilence(session, abandoner)
	}
	return session
}

func (c *Client) getSession() (session *moqclient.Session, change <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session, c.sessionChange
}

// maintainSession replaces each session that ends or gets GOAWAY, until the client stops.
func (c *Client) maintainSession(session *moqclient.Session) {
	for session != nil {
		next, err := c.waitForNextSession(session)
		if err != nil {
			c.cancel(err)
			return
		}
		if next != nil {
			session = c.startSessionUnlessStopped(next)
		}
	}
}

// waitForNextSession returns nil if current has only been silent for a while.
func (c *Client) waitForNextSession(current *moqclient.Session) (transport.Session, error) {
	startTime := time.Now()
	next, reported := c.monitorSession(current)
	if next != nil {
		return next, nil
	}
	if time.Since(startTime) > maxRetryDelay {
		c.addresses.resetDelays()
	}
	if reported != nil {
		return c.replaceSilentSession(current, reported)
	}
	c.addresses.setDestination(current.GetGoawayURL())
	next, err := c.moveSession(current)
	if err != nil && c.ctx.Err() == nil {
		return c.reconnectSession(c.ctx, context.Cause(current.Context()))
	}
	return next, err
}

// startSessionUnlessStopped returns nil after Close.
func (c *Client) startSessionUnlessStopped(connection transport.Session) *moqclient.Session {
	c.sessionStartMutex.Lock()
	defer c.sessionStartMutex.Unlock()
	if c.ctx.Err() != nil {
		go connection.Close(transport.CodeCancelled, "")
		return nil
	}
	return c.startSession(connection)
}

// reconnectSession opens the next session after the last one was lost for cause. It fails if ctx is done, or if one relay refuses the
// credentials and no other accepts them. cause is no such refusal: a new handshake may present a renewed certificate.
func (c *Client) reconnectSession(ctx context.Context, cause error) (transport.Session, error) {
	c.logger.Warn("connection lost, reconnecting", "error", cause)
	c.cancelMoves()
	c.addresses.recordSessionEnd(cause)
	var hasAnyRefused, hasPreviousRefused atomic.Bool
	previous, startTime := c.addresses.accepting, c.addresses.acceptedUntil
	// An address that refuses is repeated too: a relay fetches a new key only after the first token that needs it.
	policy := dialPolicy{isRetryable: func(address *relayAddress, err error) bool {
		if c.logger.Debug("reconnection failed", "error", err); errors.Is(err, ErrUnauthorized) {
			hasAnyRefused.Store(true)
			hasPreviousRefused.CompareAndSwap(false, address == previous)
		}
		return !hasAnyRefused.Load() || !hasPreviousRefused.Load() && time.Since(startTime) < maxRestartTime
	}}
	if hasErrorCode(cause, transport.CodeUnauthorized) || hasErrorCode(cause, transport.CodeLimitExceeded) {
		policy.accept = acceptAnyRelay
	}
	next, err := c.addresses.raceAddresses(ctx, policy)
	if err == nil {
		c.logger.Info("connection restored")
	}
	return next, err
}

func hasErrorCode(err error, code transport.ErrorCode) bool {
	cause, hasCode := errors.AsType[*transport.Error](err)
	return hasCode && (cause.Code == code || !cause.IsSession && transport.DecodeStreamCode(cause.Code) == code)
}

// translateError wraps the package's error for the code in err, if there is one.
func translateError(err error) error {
	switch {
	case hasErrorCode(err, transport.CodeUnauthorized):
		return fmt.Errorf("%w: %w", ErrUnauthorized, err)
	case hasErrorCode(err, transport.CodeOverloaded):
		return fmt.Errorf("%w: %w", ErrOverloaded, err)
	case hasErrorCode(err, transport.CodeReaderTooSlow):
		return fmt.Errorf("%w of the track: %w", ErrFramesMissing, err)
	case hasErrorCode(err, transport.CodeFrameTooLarge):
		return fmt.Errorf("%w of the track: a frame exceeds the limit of %d bytes: %w", ErrFramesMissing, MaxFrameBytes, err)
	case hasErrorCode(err, transport.CodeNotFound):
		return ErrTrackNotFound
	case hasErrorCode(err, transport.CodeLimitExceeded):
		return fmt.Errorf("a limit of the relay was exceeded: %w", err)
	}
	return err
}
