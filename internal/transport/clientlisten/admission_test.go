package clientlisten

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/qmux"
)

func enableDev(options *Options, policy *auth.Policy) { options.IsDev, policy.IsDev = true, true }

func TestClientWithoutCredentialsIsRefusedByDefault(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, func(_ *Options, policy *auth.Policy) { policy.AnonymousGet = nil })
		err := f.dialRefusedSession(kind, "/")
		if kind == kindWebSocket {
			assert.ErrorContains(t, err, "401")
		} else {
			requireCode(t, transport.CodeUnauthorized, err)
			assert.ErrorContains(t, err, "allows no anonymous access")
		}
		assert.Equal(t, 1, f.countRefusals(quota.ReasonUnauthorized))
	})
}

func TestTokenSelectsGrantAndStatus(t *testing.T) {
	for _, kind := range []string{kindWebTransport, kindWebSocket} {
		t.Run(kind, func(t *testing.T) {
			f := newFixture(t, nil)
			token := f.issueToken(auth.Grant{Subject: "alice", Root: "rooms", Put: []string{"a/alice"}, Get: []string{""}})
			_, _, grant := f.connectPair(kind, "/rooms/a?jwt="+token)
			assert.EqualExportedValues(t, auth.Grant{Subject: "alice", Root: "rooms/a", Put: []string{"alice"}, Get: []string{""}}, grant)
			assert.ErrorContains(t, f.dialRefusedSession(kind, "/other?jwt="+token), "403")
			assert.ErrorContains(t, f.dialRefusedSession(kind, "/public?jwt=x"+token), "401")
		})
	}
}

func TestSessionClosesAtTokenExpiry(t *testing.T) {
	for _, kind := range []string{kindWebTransport, kindWebSocket} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			client, _, grant := f.connectPair(kind, "/?jwt="+f.issueToken(auth.Grant{Get: []string{""}, Expiry: time.Now().Add(5 * time.Second)}))
			requireCode(t, transport.CodeUnauthorized, f.waitForCause(client))
			assert.WithinRange(t, time.Now(), grant.Expiry.Add(-100*time.Millisecond), grant.Expiry.Add(testTimeout))
		})
	}
}

func (f *fixture) presentCertificate(authority *identity.Authority, name string) {
	keyPair, err := authority.IssueClient(identity.Client{Name: name, Grant: identity.Grant{Root: "site", Put: []string{"door"}}}, time.Hour)
	require.NoError(f.t, err)
	certificate, err := keyPair.ParseCertificate()
	require.NoError(f.t, err)
	f.clientTLS.Certificates = []tls.Certificate{certificate}
}

func TestClientCertificateMustBeIssuedByTheMeshCA(t *testing.T) {
	f := newFixture(t, nil)
	f.presentCertificate(f.authority, "camera")
	_, _, grant := f.connectPair(kindRawQUIC, "")
	assert.EqualExportedValues(t, auth.Grant{Subject: "camera", Root: "site", Put: []string{"door"}, Expiry: f.clientTLS.Certificates[0].Leaf.NotAfter}, grant)
	assert.Equal(t, f.clientTLS.Certificates[0].Leaf.NotAfter, grant.Expiry)

	otherAuthority, err := identity.CreateAuthority(time.Hour)
	require.NoError(t, err)
	f.presentCertificate(otherAuthority, "camera")
	requireCode(t, transport.CodeUnauthorized, f.dialRefusedSession(kindRawQUIC, ""))
}

func TestSessionLimitRefusesUntilASessionEnds(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, withLimits(func(limits *config.Limits) { limits.MaxClientSessions = 1 }))
		client, _, _ := f.connectPair(kind, "/")
		err := f.dialRefusedSession(kind, "/")
		if kind == kindWebSocket {
			assert.ErrorContains(t, err, "503")
		} else {
			requireCode(t, transport.CodeLimitExceeded, err)
			assert.ErrorContains(t, err, "the limit is 1 client sessions")
		}
		client.Close(transport.CodeCancelled, "")
		f.waitForNoSessions()
		f.connectPair(kind, "/")
		assert.Equal(t, 1, f.countRefusals("max-client-sessions"))
	})
}

func TestSessionLimitAppliesPerCredential(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, withLimits(func(limits *config.Limits) { limits.MaxCredentialSessions = 1 }))
		for index, subject := range []string{"", "alice", "bob"} { // The first is anonymous.
			var query string
			if subject != "" {
				query = "?jwt=" + f.issueToken(auth.Grant{Subject: subject, Get: []string{""}})
				f.presentCertificate(f.authority, subject)
			}
			f.connectPair(kind, "/"+query)
			require.Error(t, f.dialRefusedSession(kind, "/public"+query))
			assert.Equal(t, index+1, f.countRefusals("max-credential-sessions"))
		}
	})
}

func TestAnonymousClientsOfADevelopmentRelayShareNoLimit(t *testing.T) {
	f := newFixture(t, func(options *Options, policy *auth.Policy) {
		enableDev(options, policy)
		withLimits(func(limits *config.Limits) { limits.MaxCredentialSessions = 1 })(options, policy)
	})
	f.connectPair(kindRawQUIC, "")
	f.connectPair(kindRawQUIC, "")
}

func TestHostIsAnIPv4AddressOrAnIPv6Prefix(t *testing.T) {
	for address, expected := range map[string]string{
		"192.0.2.1:1": "192.0.2.1", "[::ffff:192.0.2.1]:2": "192.0.2.1", "[2001:db8:0:1:2::3]:4": "2001:db8:0:1::/64", "[fe80::1%eth0]:5": "fe80::/64",
	} {
		assert.Equal(t, expected, identifyHost(address))
	}
}

func TestOriginIsRestrictedOnlyUnderDev(t *testing.T) {
	devFixture, productionFixture := newFixture(t, enableDev), newFixture(t, nil)
	for origin, expectedDevStatus := range map[string]int{
		"http://localhost:5173":         http.StatusSwitchingProtocols,
		"http://127.0.0.1:8000":         http.StatusSwitchingProtocols,
		"http://[::1]":                  http.StatusSwitchingProtocols,
		"https://example.com":           http.StatusForbidden,
		"http://localhost.example.com":  http.StatusForbidden,
		"http://127.0.0.1.example.com/": http.StatusForbidden,
		"null":                          http.StatusForbidden,
	} {
		for f, expected := range map[*fixture]int{devFixture: expectedDevStatus, productionFixture: http.StatusSwitchingProtocols} {
			conn, status, err := f.dialWebSocket("/", qmux.Subprotocols, http.Header{"Origin": {origin}})
			assert.Equal(t, expected, status, "origin %s, IsDev %t", origin, f.options.IsDev)
			if err == nil {
				assert.NoError(t, conn.CloseNow())
			}
		}
	}
}

func TestWebSocketNegotiatesOnlyASupportedVersion(t *testing.T) {
	f := newFixture(t, nil)
	for _, expected := range qmux.Subprotocols {
		conn, _, err := f.dialWebSocket("/", []string{"qmux-02.moq-lite-99", expected, "qmux-01.moq-lite-03", "webtransport"}, nil)
		require.NoError(t, err)
		assert.Equal(t, expected, conn.Subprotocol())
		conn.Close(websocket.StatusNormalClosure, "")
	}
	_, status, _ := f.dialWebSocket("/", []string{"qmux-00", "webtransport"}, nil)
	assert.Equal(t, http.StatusBadRequest, status)
}

func TestCertificateHashIsServedOnlyUnderDev(t *testing.T) {
	fetchHash := func(f *fixture, scheme string) (int, string) {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: f.clientTLS}}
		response, err := client.Get(scheme + f.address + "/certificate.sha256")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(body)
	}
	devFixture := newFixture(t, enableDev)
	_, body := fetchHash(devFixture, "http://")
	assert.Equal(t, fmt.Sprintf("%x", sha256.Sum256(devFixture.options.GetCertificate().Leaf.Raw)), body)
	status, _ := fetchHash(newFixture(t, nil), "https://")
	assert.Equal(t, http.StatusNotFound, status)
}
