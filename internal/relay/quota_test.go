package relay_test

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// newCredential returns a function that connects a client with one new certificate.
func (r *testRelay) newCredential() func() *testClient {
	authority, err := identity.CreateAuthority(time.Hour)
	require.NoError(r.t, err)
	keyPair, err := authority.IssueClient(identity.Client{Name: "tenant", Grant: identity.Grant{Put: []string{""}}}, time.Hour)
	require.NoError(r.t, err)
	certificate, err := keyPair.ParseCertificate()
	require.NoError(r.t, err)
	options := clientquic.DialOptions{TLS: unverifiedTLS.Clone()}
	options.TLS.Certificates = []tls.Certificate{certificate}
	return func() *testClient {
		session, err := clientquic.Dial(r.t.Context(), r.GetClientAddress(), options)
		require.NoError(r.t, err)
		publisher := moqclient.NewPublisher()
		client := &testClient{Session: moqclient.NewSession(session, moqclient.Options{Publisher: publisher}), Publisher: publisher, t: r.t}
		r.t.Cleanup(client.Close)
		return client
	}
}

func (r *testRelay) waitForRefusals(reason string, expected uint64) {
	r.t.Helper()
	waitUntilEqual(r.t, expected, func() uint64 { return r.GetRefusalCounts()[reason] })
	r.waitForLog(reason)
}

func TestOneCredentialCannotFillTheTable(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const sessionCount, nameCount = 12, 100
		r := startRelay(t, "a", func(options *relay.Options) {
			options.Settings.MaxSessionBroadcasts, options.Settings.MaxBroadcasts = nameCount, 10*nameCount
		})
		observer, connect := r.observeAll(), r.newCredential()
		var clients []*testClient
		for index := range sessionCount {
			clients = append(clients, connect())
			require.NoError(t, clients[index].Publish(nil, generateNames(string(rune('a'+index)), nameCount)...))
		}
		r.waitForRefusals("credential-publish-factor", (sessionCount-2)*nameCount)
		require.NoError(t, r.newCredential()().Publish(nil, "other"))
		observer.waitForActiveCount(2*nameCount + 1)

		for _, client := range clients {
			client.Close()
		}
		observer.waitForActiveCount(1)
		require.NoError(t, connect().Publish(nil, generateNames("again", nameCount)...))
		observer.waitForActiveCount(nameCount + 1)
	})
}

func TestNameBytesAreLimitedAndReleasedByEnds(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", func(options *relay.Options) { options.Settings.MaxSessionNameMiB = 1 })
		observer, names := r.observeAll(), generateLongNames(1500)
		fittingCount := 1 << 20 / len(names[0])
		publisher := r.publishNames("origin", names...)
		r.waitForRefusals("max-session-name-mib", uint64(len(names)-fittingCount))
		observer.waitForActiveCount(fittingCount)
		publisher.UnpublishAll()
		observer.waitForActiveCount(0)
		require.NoError(t, publisher.Publish(nil, generateLongNames(fittingCount)...))
		observer.waitForActiveCount(fittingCount)
	})
}

func TestWatchLimitAppliesPerCredential(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", func(options *relay.Options) { options.Settings.MaxCredentialWatchedPrefixes = 1 })
		r.publishNames("origin", "x")
		connect := r.newCredential()
		connect().observePrefix("").waitForEvents("x", active)
		refused := connect().observePrefix("")
		waitUntil(t, "the watch is refused", func() bool { return refused.getError() != nil })
		assert.Equal(t, describeReset(transport.CodeLimitExceeded), describeError(refused.getError()))
		r.waitForRefusals("max-credential-watched-prefixes", 1)
		r.observeAll().waitForEvents("x", active)
	})
}

func TestSubscriptionLimitAppliesPerCredential(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", func(options *relay.Options) { options.Settings.MaxCredentialSubscriptions = 1 })
		r.publishNames("origin", "x")
		r.observeAll().waitForEvents("x", active)
		connect := r.newCredential()
		first, second := connect(), connect()
		require.Error(t, first.subscribeTrack("absent", "video").waitForEnd())
		first.subscribeTrack("x", "video").waitForFrames("origin")
		assert.Equal(t, describeReset(transport.CodeLimitExceeded), describeError(second.subscribeTrack("x", "video").waitForEnd()))
		r.waitForRefusals("max-credential-subscriptions", 1)
		r.subscribeVideo("x").waitForFrames("origin")
	})
}
