package clientlisten

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/qmux"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

const testTimeout = 30 * time.Second

const (
	kindRawQUIC      = "raw QUIC"
	kindWebTransport = "WebTransport"
	kindWebSocket    = "WebSocket"
)

// fixture is a listener with a CA and a token key, and the means to dial it.
type fixture struct {
	t         *testing.T
	ctx       context.Context
	listener  *Listener
	options   Options
	authority *identity.Authority
	tokenKey  auth.Key
	clientTLS *tls.Config
	// address is what clients dial: the listener, or a proxy in front of it.
	address string
}

func newFixture(t *testing.T, configure func(*Options, *auth.Policy)) *fixture {
	t.Helper()
	authority, err := identity.CreateAuthority(time.Hour)
	require.NoError(t, err)
	keyPair, err := authority.IssueRelay("edge", []string{"127.0.0.1"}, time.Hour)
	require.NoError(t, err)
	credentials, err := identity.ParseCredentials(authority.KeyPair.CertificatePEM, keyPair)
	require.NoError(t, err)
	tokenKey, err := auth.GenerateKey("ES256")
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(authority.KeyPair.CertificatePEM))

	policy := auth.Policy{Keys: auth.KeySet{tokenKey.Public()}, AnonymousGet: []string{"public"}}
	options := Options{
		Address: "127.0.0.1:0", Ledger: quota.NewLedger(config.NewSettings().Limits), StatelessResetKey: [32]byte{1},
		GetCertificate: func() *tls.Certificate { return &credentials.Certificate },
	}
	if configure != nil {
		configure(&options, &policy)
	}
	options.Authenticator = auth.NewAuthenticator(policy, identity.NewStore(credentials))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, options: options, authority: authority, tokenKey: tokenKey, clientTLS: &tls.Config{RootCAs: roots}}
	f.startListener()
	return f
}

func withLimits(change func(*config.Limits)) func(*Options, *auth.Policy) {
	limits := config.NewSettings().Limits
	change(&limits)
	return func(options *Options, _ *auth.Policy) { options.Ledger = quota.NewLedger(limits) }
}

func (f *fixture) countRefusals(reason quota.Reason) int {
	return int(f.options.Ledger.GetRefusalCounts()[string(reason)])
}

func (f *fixture) waitForNoSessions() {
	require.Eventually(f.t, func() bool {
		f.listener.mutex.Lock()
		defer f.listener.mutex.Unlock()
		return len(f.listener.sessions) == 0
	}, testTimeout, 5*time.Millisecond)
}

func (f *fixture) startListener() {
	f.options.Loops = nil
	for range GetLoopCount() {
		f.options.Loops = append(f.options.Loops, quicloop.NewLoop())
	}
	listener, err := Listen(f.options)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { listener.Close() })
	f.listener, f.address = listener, listener.GetAddress().String()
}

func runOnEachTransport(t *testing.T, test func(t *testing.T, kind string)) {
	for _, kind := range []string{kindRawQUIC, kindWebTransport, kindWebSocket} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			test(t, kind)
		})
	}
}

func (f *fixture) issueToken(grant auth.Grant) string {
	token, err := auth.IssueToken(f.tokenKey, grant, "", "", time.Now())
	require.NoError(f.t, err)
	return token
}

// dialSession returns a client session. pathAndQuery does not apply to raw QUIC.
func (f *fixture) dialSession(kind, pathAndQuery string) (transport.Session, error) {
	var session transport.Session
	var err error
	switch kind {
	case kindRawQUIC:
		session, err = clientquic.Dial(f.ctx, f.address, clientquic.DialOptions{TLS: f.clientTLS, KeepAlivePeriod: time.Hour})
	case kindWebTransport:
		session, err = clientquic.Dial(f.ctx, "https://"+f.address+pathAndQuery, clientquic.DialOptions{TLS: f.clientTLS, KeepAlivePeriod: time.Hour})
	default:
		var conn *websocket.Conn
		if conn, _, err = f.dialWebSocket(pathAndQuery, qmux.Subprotocols, nil); err == nil {
			session = qmux.NewSession(conn, qmux.Config{
				StreamWindowBytes: 256 << 10, ConnectionWindowBytes: 1 << 20, MaxIncomingStreams: 100, IdleTimeout: time.Hour,
			})
		}
	}
	if err == nil {
		f.t.Cleanup(func() { session.Close(transport.CodeCancelled, "") })
	}
	return session, err
}

func (f *fixture) dialWebSocket(pathAndQuery string, subprotocols []string, header http.Header) (*websocket.Conn, int, error) {
	scheme := "wss://"
	if f.options.IsDev {
		scheme = "ws://"
	}
	conn, response, err := websocket.Dial(f.ctx, scheme+f.address+pathAndQuery, &websocket.DialOptions{ //nolint:bodyclose // The library closes it.
		HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: f.clientTLS}}, Subprotocols: subprotocols, HTTPHeader: header,
	})
	if response == nil {
		return nil, 0, err
	}
	return conn, response.StatusCode, err
}

func (f *fixture) connectPair(kind, pathAndQuery string) (transport.Session, transport.ClientSession, auth.Grant) {
	f.t.Helper()
	client, err := f.dialSession(kind, pathAndQuery)
	require.NoError(f.t, err)
	server, grant, err := f.listener.Accept(f.ctx)
	require.NoError(f.t, err)
	return client, server, grant
}

func (f *fixture) waitForCause(session transport.Session) error {
	f.t.Helper()
	select {
	case <-session.Context().Done():
	case <-f.ctx.Done():
		require.FailNow(f.t, "the session did not end before the timeout")
	}
	return context.Cause(session.Context())
}

// dialRefusedSession returns the error with which the listener refuses a session.
func (f *fixture) dialRefusedSession(kind, pathAndQuery string) error {
	f.t.Helper()
	session, err := f.dialSession(kind, pathAndQuery)
	if kind != kindRawQUIC || err != nil {
		require.Error(f.t, err)
		return err
	}
	return f.waitForCause(session)
}

func requireCode(t *testing.T, expected transport.ErrorCode, err error) {
	t.Helper()
	var actual *transport.Error
	require.ErrorAs(t, err, &actual)
	require.Equal(t, expected, actual.Code, "error: %v", err)
}

func listenUDP(t *testing.T) net.PacketConn {
	t.Helper()
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}
