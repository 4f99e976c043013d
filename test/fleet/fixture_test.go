//go:build linux

// Package fleet_test runs a fleet of relay processes as docs/fleet.md, docs/events.md and docs/audience.md describe it:
// with certificates, admin credentials, an HTTPS source, a JWKS URL, access logs, and one DNS name as the only peer.
package fleet_test

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

var (
	relayCount = flag.Int("relays", 6, "relays of the doubled mesh, from 6 to 70")
	nameCount  = flag.Int("names", 60, "broadcasts that stay live; each storm has as many")
	isAbrupt   = flag.Bool("abrupt", false, "stop relays at the moment at which they leave DNS, as Kubernetes does")
	isStrict   = flag.Bool("strict", false, "use the default intervals, and check times, false ends and byte counts, which a stalled host would fail")
)

const (
	waitTimeout                     = 2 * time.Minute
	clientPort, peerPort, adminPort = 24443, 24444, 24445
)

var binaryPath string

func TestMain(m *testing.M) { testsupport.RunWithBinary(m, &binaryPath) }

type relay struct {
	testsupport.Process
	name string
	host netip.Addr
}

func (r *relay) getAddress(port uint16) string { return netip.AddrPortFrom(r.host, port).String() }

type mesh struct {
	t *testing.T
	// ctx has the admin credentials.
	ctx    context.Context
	relays []*relay
	dns    *dnsServer
	tls    *tls.Config
	token  string
	// sourceInterval and dnsInterval are those of the relays.
	sourceInterval, dnsInterval time.Duration
}

func (m *mesh) runCommand(arguments ...string) string {
	m.t.Helper()
	return testsupport.RunCommand(m.t, exec.CommandContext(m.ctx, binaryPath, arguments...), 0)
}

func (m *mesh) replaceFile(path, content string) {
	require.NoError(m.t, errors.Join(os.WriteFile("next", []byte(content), 0o600), os.Rename("next", path)))
}

// prepareMesh starts no relay. All of them share one configuration file.
func prepareMesh(t *testing.T) *mesh {
	t.Chdir(t.TempDir())
	m := &mesh{t: t, ctx: t.Context(), dns: startDNSServer(t), sourceInterval: 5 * time.Second, dnsInterval: 10 * time.Second}
	m.runCommand("cert", "ca")
	m.runCommand("token", "key")
	m.token = m.issueToken("service")
	require.NoError(t, errors.Join(os.Mkdir("public", 0o700), os.Rename("token.pub.jwk", "public/jwks.json")))
	m.blockNames()
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		content, _ := os.ReadFile("public" + request.URL.Path)
		_, _ = writer.Write(content)
	}))
	t.Cleanup(server.Close)
	m.replaceFile("source.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	m.replaceFile("admin.token", strings.Repeat("t", 32))
	configuration := fmt.Sprintf(`tls-ca = "ca.crt"
admin-tls = true
admin-token-file = "admin.token"
source = "%s/fleet.toml"
token-key = ["%[1]s/jwks.json"]
source-ca = "source.crt"
dns-server = %q
`, server.URL, m.dns.address)
	if !*isStrict {
		m.sourceInterval, m.dnsInterval = 200*time.Millisecond, 200*time.Millisecond
		configuration += "source-interval = '200ms'\npeer-dns-interval = '200ms'\npeer-dns-links = 3\n"
	}
	m.replaceFile("relay.toml", configuration)
	t.Setenv("RELAYMESH_ADMIN_CA", "ca.crt")
	t.Setenv("RELAYMESH_ADMIN_TOKEN_FILE", "admin.token")
	var err error
	m.ctx, err = admin.CredentialFlags{CA: "ca.crt", TokenFile: "admin.token"}.AttachCredentials(t.Context())
	require.NoError(t, err)
	authorityPEM, _ := os.ReadFile("ca.crt")
	m.tls = &tls.Config{MinVersion: tls.VersionTLS13}
	m.tls.RootCAs, err = identity.ParseAuthorities(authorityPEM)
	require.NoError(t, err)
	for index := range *relayCount {
		r := &relay{name: fmt.Sprint("relay-", index), host: netip.AddrFrom4([4]byte{127, 255, byte(os.Getpid() % 255), byte(index + 1)})}
		m.runCommand("cert", "relay", r.name, "--host", r.host.String())
		m.relays = append(m.relays, r)
	}
	return m
}

func (m *mesh) issueToken(subject string) string {
	return m.runCommand("token", "issue", "--put", "", "--get", "", "--subject", subject)
}

func (m *mesh) blockNames(names ...string) {
	m.replaceFile("public/fleet.toml", fmt.Sprintf("version = 1\npeer = ['relays.test.:%d']\nblock = %q\n", peerPort, names))
}

func (m *mesh) startRelay(r *relay) {
	command := exec.Command(binaryPath, "relay", "--config", "relay.toml", "--name", r.name, "--tls-cert", r.name+".crt", "--tls-key", r.name+".key",
		"--listen", r.getAddress(clientPort), "--peer-listen", r.getAddress(peerPort), "--admin-listen", r.getAddress(adminPort), "--access-log", r.name+".log")
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	r.Process = testsupport.StartProcess(m.t, command, nil)
}

func (m *mesh) stopRelays(signal syscall.Signal, relays ...*relay) {
	for _, r := range relays {
		require.NoError(m.t, r.Signal(signal))
	}
	for _, r := range relays {
		_, err := r.Wait()
		require.NoError(m.t, err)
	}
}

func (m *mesh) listInDNS(relays []*relay) {
	var hosts []netip.Addr
	for _, r := range relays {
		hosts = append(hosts, r.host)
	}
	m.dns.hosts.Store(&hosts)
}

// waitUntil returns the time until check returned nil.
func (m *mesh) waitUntil(description string, check func() error) time.Duration {
	m.t.Helper()
	startTime := time.Now()
	for err := check(); err != nil; err = check() {
		require.Less(m.t, time.Since(startTime), waitTimeout, "%s: %v", description, err)
		time.Sleep(50 * time.Millisecond)
	}
	return time.Since(startTime).Round(time.Millisecond)
}

// waitUntilHealthy waits until a crawl from one seed finds exactly relays, and none of them meets the condition of an alert on states, links or sources.
func (m *mesh) waitUntilHealthy(relays []*relay) (duration time.Duration, report fleet.Report) {
	m.t.Helper()
	duration = m.waitUntil("the mesh is healthy", func() error {
		time.Sleep(time.Duration(len(relays)) * 5 * time.Millisecond) // A crawl takes CPU time from the relays.
		crawler, _ := fleet.NewCrawler([]string{relays[0].getAddress(adminPort)}, "", waitTimeout)
		found := crawler.CrawlRelays(m.ctx)
		for _, r := range found {
			if r.Status == nil || !r.Status.Ready || r.Status.Sources[0].Error != "" {
				return fmt.Errorf("%s is not ready: %+v %s", r.Address, r.Status, r.Error)
			}
			for _, peer := range r.Peers {
				if peer.State != admin.PeerUp {
					return fmt.Errorf("%s has the peer %+v", r.Status.Name, peer)
				}
			}
		}
		if report, _ = fleet.AnalyzeMesh(found, nil); len(found) != len(relays) || report.Verdict != fleet.VerdictSafe {
			return fmt.Errorf("found %d relays with the verdict %s, expected %d", len(found), report.Verdict, len(relays))
		}
		return nil
	})
	return duration, report
}

func (m *mesh) dialRelay(r *relay, token string) (connected *client.Client) {
	m.t.Helper()
	m.waitUntil("a client connects", func() (err error) {
		connected, err = client.Dial(m.ctx, "https://"+r.getAddress(clientPort), client.Options{TLS: m.tls, Token: token})
		return err
	})
	m.t.Cleanup(connected.Close)
	return connected
}
