package relay_test

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

func createAuthority(t *testing.T) *identity.Authority {
	authority, err := identity.CreateAuthority(24 * time.Hour)
	require.NoError(t, err)
	return authority
}

func writeTemporaryFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func setRelayCertificate(t *testing.T, settings *config.Settings, authority *identity.Authority, lifetime time.Duration) {
	keyPair, err := authority.IssueRelay(settings.Name, nil, lifetime)
	require.NoError(t, err)
	settings.TLSCert, settings.TLSKey = writeTemporaryFile(t, keyPair.CertificatePEM), writeTemporaryFile(t, keyPair.KeyPEM)
}

func startCertifiedRelay(t *testing.T, name string, authority *identity.Authority, lifetime time.Duration) *testRelay {
	return startRelay(t, name, func(options *relay.Options) {
		settings := &options.Settings
		settings.Dev, settings.AnonymousGet, settings.AnonymousPut = false, []string{""}, []string{""}
		settings.TLSCA = writeTemporaryFile(t, authority.KeyPair.CertificatePEM)
		setRelayCertificate(t, settings, authority, lifetime)
	})
}

func (r *testRelay) reloadSettings() { require.NoError(r.t, r.Reload(r.settings)) }

func TestReplacingTheCAExcludesOnlyTheRelayThatWasLeftOut(t *testing.T) {
	t.Parallel()
	oldCA, newCA := createAuthority(t), createAuthority(t)
	var relays []*testRelay
	for _, name := range []string{"renewed", "hub", "omitted"} {
		relays = append(relays, startCertifiedRelay(t, name, oldCA, time.Hour))
	}
	renewed, hub, omitted := relays[0], relays[1], relays[2]
	linkPath(t, relays...)
	renewed.publishNames("label", "kept")
	omitted.publishNames("label", "excluded")
	observer := hub.observeAll()
	observer.waitForActiveCount(2)

	for _, change := range []func(*config.Settings){
		func(s *config.Settings) {
			s.TLSCA = writeTemporaryFile(t, slices.Concat(oldCA.KeyPair.CertificatePEM, newCA.KeyPair.CertificatePEM))
		},
		func(s *config.Settings) { setRelayCertificate(t, s, newCA, time.Hour) },
		func(s *config.Settings) { s.TLSCA = writeTemporaryFile(t, newCA.KeyPair.CertificatePEM) },
	} {
		assert.Equal(t, 1, hub.countLinks("renewed"))
		for _, r := range []*testRelay{hub, renewed} {
			change(&r.settings)
			r.reloadSettings()
		}
	}
	observer.waitForEvents("excluded", active, ended)
	hub.subscribeVideo("kept").waitForFrames("label")
	assert.Equal(t, []string{active}, observer.getEvents("kept"))
}

func TestDeniedPeerIsDisconnectedUntilItIsAllowedAgain(t *testing.T) {
	runCases(t, map[string]bool{"it dials": true, "it is dialed": false}, func(t *testing.T, isDialer bool) {
		a, denied := startRelay(t, "a"), startRelay(t, "denied")
		if isDialer {
			linkPath(t, denied, a)
		} else {
			linkPath(t, a, denied)
		}
		denied.publishNames("label", "x")
		observer := a.observeAll()
		observer.waitForEvents("x", active)

		a.settings.DeniedPeers = []string{"denied"}
		a.reloadSettings()
		observer.waitForEvents("x", active, ended)
		a.waitForLog("is listed in deny-peer")
		assert.Equal(t, 1, a.countLinks("denied"))

		a.settings.DeniedPeers = nil
		a.reloadSettings()
		observer.waitForEvents("x", active, ended, active)
	})
}

func TestDeniedExternalRelayIsDisconnected(t *testing.T) {
	t.Parallel()
	r := startRelayWithExternalPeer(t)
	e := linkExternal(t, r)
	r.settings.DeniedPeers = []string{"external"}
	r.reloadSettings()
	waitForClose(t, e.session.Context(), transport.CodeUnauthorized)
}

func TestLinkEndsWithItsCertificateUnlessThatWasRenewed(t *testing.T) {
	t.Parallel()
	const lifetime = 5 * time.Second
	authority := createAuthority(t)
	hub := startCertifiedRelay(t, "hub", authority, time.Hour)
	renewed, expiring := startCertifiedRelay(t, "renewed", authority, lifetime), startCertifiedRelay(t, "expiring", authority, lifetime)
	linkPath(t, renewed, hub, expiring)
	renewed.publishNames("label", "kept")
	expiring.publishNames("label", "excluded")
	setRelayCertificate(t, &renewed.settings, authority, time.Hour)
	renewed.reloadSettings()

	observer := hub.observeAll()
	observer.waitForEvents("excluded", active, ended)
	hub.waitForPeerState("renewed", admin.PeerUp)
	assert.Equal(t, []string{active}, observer.getEvents("kept"))
}

func TestReloadClosesOnlyTheClientsThatItRevokes(t *testing.T) {
	t.Parallel()
	oldCA, newCA := createAuthority(t), createAuthority(t)
	r := startCertifiedRelay(t, "a", newCA, time.Hour)
	oldKeyPath, getOldURL := createTokenKey(t)
	newKeyPath, getNewURL := createTokenKey(t)
	newCAPath := r.settings.TLSCA
	r.settings.TLSCA = writeTemporaryFile(t, slices.Concat(oldCA.KeyPair.CertificatePEM, newCA.KeyPair.CertificatePEM))
	r.settings.TokenKeys = []string{oldKeyPath, newKeyPath}
	r.reloadSettings()

	connectSession := func(address string, certificates ...tls.Certificate) transport.Session {
		tlsConfig := unverifiedTLS.Clone()
		tlsConfig.Certificates = certificates
		session, err := clientquic.Dial(t.Context(), address, clientquic.DialOptions{TLS: tlsConfig})
		require.NoError(t, err)
		t.Cleanup(func() { session.Close(transport.CodeCancelled, "") })
		acceptAnnounceRequest(t, session)
		return session
	}
	connectCertified := func(authority *identity.Authority, name string) transport.Session {
		keyPair, err := authority.IssueClient(identity.Client{Name: name, Grant: identity.Grant{Get: []string{""}}}, time.Hour)
		require.NoError(t, err)
		certificate, err := keyPair.ParseCertificate()
		require.NoError(t, err)
		return connectSession(r.GetClientAddress(), certificate)
	}
	allowedGrant, deniedGrant := auth.Grant{Subject: "allowed", Get: []string{""}}, auth.Grant{Subject: "denied", Get: []string{""}}
	kept := []transport.Session{
		connectSession(getNewURL(r, allowedGrant)), connectCertified(newCA, "allowed"), connectSession("https://" + r.GetClientAddress() + "/public"),
	}
	revoked := []transport.Session{
		connectSession(getOldURL(r, allowedGrant)), connectCertified(oldCA, "allowed"), connectSession(r.GetClientAddress()),
		connectSession(getNewURL(r, deniedGrant)), connectCertified(newCA, "denied"),
	}

	r.settings.TLSCA, r.settings.TokenKeys, r.settings.DeniedClients = newCAPath, []string{newKeyPath}, []string{"denied"}
	r.settings.AnonymousGet, r.settings.AnonymousPut = []string{"public"}, []string{"public"}
	r.reloadSettings()
	for _, session := range revoked {
		waitForClose(t, session.Context(), transport.CodeUnauthorized)
	}
	waitUntilEqual(t, len(kept), func() int { return r.getStatus().Counts.ClientSessions })
	for _, session := range kept {
		assert.NoError(t, session.Context().Err())
	}
}

// Each relay reads the source at its own time, here in the order of the publisher's addresses.
func TestPublisherThatIsDeniedAtOneRelayAfterAnotherDoesNotRestartAtEach(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		keyPath, getURL := createTokenKey(t)
		edge := startRelay(t, "edge")
		var origins []*testRelay
		var addresses []string
		for index := range 4 {
			origin := startRelay(t, fmt.Sprint("origin", index), func(options *relay.Options) { options.Settings.TokenKeys = []string{keyPath} })
			linkPath(t, origin, edge)
			origins, addresses = append(origins, origin), append(addresses, getURL(origin, auth.Grant{Subject: "denied", Put: []string{""}}))
		}
		publisher, err := client.Dial(t.Context(), addresses[0], client.Options{TLS: unverifiedTLS, FallbackAddresses: addresses[1:]})
		require.NoError(t, err)
		defer publisher.Close()
		require.NoError(t, publisher.Publish(nil, "x"))
		observer := edge.observeAll()
		observer.waitForEvents("x", active)

		for _, origin := range origins {
			time.Sleep(time.Second)
			origin.settings.DeniedClients = []string{"denied"}
			origin.reloadSettings()
		}
		time.Sleep(5 * time.Second)
		observer.waitForActiveCount(0)
		var violation error
		if events := observer.getEvents("x"); len(events) > 4 {
			violation = fmt.Errorf("the events are %q, expected at most one restart before the end", events)
		}
		testsupport.ExpectFailure(t, violation)
	})
}
