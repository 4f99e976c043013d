package peerquic

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// logLines receives an endpoint's log, one record per element.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func receiveWithTimeout[T any](t testing.TB, channel <-chan T) T {
	select {
	case value := <-channel:
		return value
	case <-time.After(20 * time.Second):
		require.FailNow(t, "nothing received within 20 s")
		panic("unreachable")
	}
}

func createAuthority(t testing.TB) *identity.Authority {
	authority, err := identity.CreateAuthority(24 * time.Hour)
	require.NoError(t, err)
	return authority
}

func createOptions(t testing.TB, authority *identity.Authority, name string) Options {
	keyPair, err := authority.IssueRelay(name, nil, 24*time.Hour)
	require.NoError(t, err)
	credentials, err := identity.ParseCredentials(authority.KeyPair.CertificatePEM, keyPair)
	require.NoError(t, err)
	return Options{Address: "127.0.0.1:0", Credentials: identity.NewStore(credentials), Protocol: transport.ProtocolV2}
}

func startEndpoint(t testing.TB, options Options) *Endpoint {
	endpoint, err := Listen(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, endpoint.Close()) })
	return endpoint
}

func connectEndpoints(t testing.TB, dialer, listener *Endpoint) (dialed, accepted transport.PeerSession) {
	dialed, err := dialer.Dial(t.Context(), listener.GetLocalAddress().String())
	require.NoError(t, err)
	accepted, err = listener.Accept(t.Context())
	require.NoError(t, err)
	return dialed, accepted
}

func connectLoopbackSessions(t testing.TB) (dialed, accepted transport.PeerSession) {
	authority := createAuthority(t)
	return connectEndpoints(t, startEndpoint(t, createOptions(t, authority, "a")), startEndpoint(t, createOptions(t, authority, "b")))
}

func waitForCause(t testing.TB, session transport.Session) error {
	receiveWithTimeout(t, session.Context().Done())
	return context.Cause(session.Context())
}

func TestProtocolNegotiation(t *testing.T) {
	const v1, v2 = transport.ProtocolV1, transport.ProtocolV2
	authority := createAuthority(t)
	for _, versions := range []struct{ dialer, listener, expected string }{{v1, v1, v1}, {v1, v2, v1}, {v2, v1, v1}, {v2, v2, v2}} {
		dialerOptions, listenerOptions := createOptions(t, authority, "a"), createOptions(t, authority, "b")
		dialerOptions.Protocol, listenerOptions.Protocol = versions.dialer, versions.listener
		dialed, accepted := connectEndpoints(t, startEndpoint(t, dialerOptions), startEndpoint(t, listenerOptions))
		require.Equal(t, []any{versions.expected, "b", true}, []any{dialed.GetProtocol(), dialed.GetPeerName(), dialed.IsDialer()})
		require.Equal(t, []any{versions.expected, "a", false}, []any{accepted.GetProtocol(), accepted.GetPeerName(), accepted.IsDialer()})
	}
}

func TestDialUsesListeningSocketAndResolvesHostNames(t *testing.T) {
	authority := createAuthority(t)
	dialer, listener := startEndpoint(t, createOptions(t, authority, "a")), startEndpoint(t, createOptions(t, authority, "b"))
	_, port, err := net.SplitHostPort(listener.GetLocalAddress().String())
	require.NoError(t, err)
	_, err = dialer.Dial(t.Context(), "localhost:"+port)
	require.NoError(t, err)
	accepted, err := listener.Accept(t.Context())
	require.NoError(t, err)
	require.Equal(t, dialer.GetLocalAddress().String(), accepted.GetRemoteAddress().String())

	for address, expected := range map[string]string{"localhost": "missing port", "localhost:0": "expected 1 to 65535", "[::1]:" + port: "no suitable address"} {
		_, err = dialer.Dial(t.Context(), address)
		require.ErrorContains(t, err, expected)
	}
}

func TestSameNameIsReportedOnBothSides(t *testing.T) {
	authority := createAuthority(t)
	log := make(logLines, 16)
	listenerOptions := createOptions(t, authority, "twin")
	listenerOptions.Logger = slog.New(slog.NewTextHandler(log, nil))
	listener := startEndpoint(t, listenerOptions)
	acceptErrors := make(chan error, 1)
	go func() {
		_, err := listener.Accept(t.Context())
		acceptErrors <- err
	}()
	_, err := listener.Dial(t.Context(), listener.GetLocalAddress().String())
	require.True(t, IsOwnAddress(err), err)
	require.Empty(t, log)
	_, err = startEndpoint(t, createOptions(t, authority, "twin")).Dial(t.Context(), listener.GetLocalAddress().String())
	require.ErrorIs(t, err, ErrSameIdentity)
	require.Contains(t, receiveWithTimeout(t, log), "unique name")
	require.NoError(t, listener.Close())
	require.Error(t, receiveWithTimeout(t, acceptErrors))
}

func TestListenerRefusesCertificatesThatAreNotRelaysOfItsAuthority(t *testing.T) {
	authority := createAuthority(t)
	log := make(logLines, 16)
	listenerOptions := createOptions(t, authority, "b")
	listenerOptions.Logger = slog.New(slog.NewTextHandler(log, nil))
	listener := startEndpoint(t, listenerOptions)

	clientKeyPair, err := authority.IssueClient(identity.Client{Name: "a", Grant: identity.Grant{Get: []string{""}}}, time.Hour)
	require.NoError(t, err)
	selfSigned, err := identity.GenerateDevCredentials("a")
	require.NoError(t, err)
	client, anonymous := *selfSigned, identity.Credentials{Name: "a"}
	client.Certificate, err = clientKeyPair.ParseCertificate()
	require.NoError(t, err)

	for expected, credentials := range map[string]*identity.Credentials{
		"unknown authority": selfSigned, "not a relay certificate": &client, "no certificate": &anonymous,
	} {
		dialer := startEndpoint(t, Options{Address: "127.0.0.1:0", Credentials: identity.NewStore(credentials), Protocol: transport.ProtocolV2})
		session, err := dialer.Dial(t.Context(), listener.GetLocalAddress().String())
		if err == nil {
			err = waitForCause(t, session)
		}
		require.ErrorContains(t, err, "bad certificate")
		require.Contains(t, receiveWithTimeout(t, log), expected)
	}
}

func TestReplacedCredentialsApplyToNewSessionsOnly(t *testing.T) {
	oldAuthority, newAuthority := createAuthority(t), createAuthority(t)
	listenerOptions := createOptions(t, oldAuthority, "b")
	oldDialer, listener := startEndpoint(t, createOptions(t, oldAuthority, "a")), startEndpoint(t, listenerOptions)
	dialed, accepted := connectEndpoints(t, oldDialer, listener)

	require.NoError(t, listenerOptions.Credentials.ReplaceCredentials(createOptions(t, newAuthority, "b").Credentials.GetCredentials()))
	connectEndpoints(t, startEndpoint(t, createOptions(t, newAuthority, "c")), listener)
	_, err := oldDialer.Dial(t.Context(), listener.GetLocalAddress().String())
	require.ErrorContains(t, err, "unknown authority")

	transferBytes(t, dialed, accepted, []byte("alive"))
}

func TestStreamsCarryDataAndErrorCodes(t *testing.T) {
	dialed, accepted := connectLoopbackSessions(t)
	handshakeTime := dialed.GetLastAcknowledgement()
	request, err := dialed.OpenStream(t.Context())
	require.NoError(t, err)
	_, err = request.Write([]byte("request"))
	require.NoError(t, err)
	require.NoError(t, request.Close())
	response, err := accepted.AcceptStream(t.Context())
	require.NoError(t, err)
	content, err := io.ReadAll(response)
	require.NoError(t, err)
	require.Equal(t, "request", string(content))

	response.CancelWrite(transport.CodeNotFound)
	_, err = io.ReadAll(request)
	require.Equal(t, &transport.Error{Code: transport.CodeNotFound, IsRemote: true}, err)
	require.Eventually(t, func() bool { return dialed.GetLastAcknowledgement().After(handshakeTime) }, 20*time.Second, time.Millisecond)

	dialed.Close(transport.CodeTimeout, "reason")
	require.Equal(t, &transport.Error{Code: transport.CodeTimeout, Reason: "reason", IsSession: true}, context.Cause(dialed.Context()))
	expected := &transport.Error{Code: transport.CodeTimeout, Reason: "reason", IsSession: true, IsRemote: true}
	require.Equal(t, expected, waitForCause(t, accepted))
	_, err = accepted.AcceptReceiveStream(t.Context())
	require.Equal(t, expected, err)
}

func TestClosingEndpointNotifiesPeers(t *testing.T) {
	authority := createAuthority(t)
	dialer, listener := startEndpoint(t, createOptions(t, authority, "a")), startEndpoint(t, createOptions(t, authority, "b"))
	dialed, _ := connectEndpoints(t, dialer, listener)
	require.NoError(t, listener.Close())
	require.Equal(t, &transport.Error{Code: transport.CodeClosed, Reason: shutdownReason, IsSession: true, IsRemote: true}, waitForCause(t, dialed))
}

// A missed wake-up of the loop would leave an echo waiting for its probe timeout, or for ever.
func TestConcurrentStreamsOnRealSockets(t *testing.T) {
	dialed, accepted := connectLoopbackSessions(t)
	go echoStreams(dialed)
	go echoStreams(accepted)
	var workers sync.WaitGroup
	for index := range 16 {
		workers.Go(func() {
			for range 100 {
				requireEcho(t, []transport.Session{dialed, accepted}[index%2], 1<<index)
			}
		})
	}
	workers.Wait()
}
