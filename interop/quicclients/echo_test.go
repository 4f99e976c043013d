//go:build interop

package quicclients

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
	"github.com/relaymesh/relaymesh/internal/transport/webtransport"
)

// startEchoServer serves the relay's client transport without moq-lite. It returns the data of
// each bidirectional stream on that stream, and that of each unidirectional one on a new stream.
func startEchoServer(t *testing.T) (path *testsupport.LossyPath, certificateHash [sha256.Size]byte) {
	authority, err := identity.CreateAuthority(time.Hour)
	require.NoError(t, err)
	keyPair, err := authority.IssueRelay("echo", []string{"127.0.0.1"}, time.Hour)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(keyPair.CertificatePEM, keyPair.KeyPEM)
	require.NoError(t, err)
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, NextProtos: []string{webtransport.ALPN, "echo"}}
	endpoint, err := quicloop.NewLoop().AddEndpoint(socket, quicloop.Options{
		Config: quic.Config{TLS: tlsConfig, Clients: quic.NewClientProfile(0, 1)},
		AdmitDial: func(quicloop.IncomingDial) quicloop.Admission {
			return quicloop.Admission{HandleResult: func(conn *quicloop.Conn) {
				if conn != nil && conn.IsEstablished() {
					go serveEcho(t.Context(), conn.WrapAsClient())
				}
			}}
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = endpoint.Close("") })
	return testsupport.StartLossyPath(t, socket.LocalAddr().String()), sha256.Sum256(certificate.Certificate[0])
}

func serveEcho(ctx context.Context, conn *quicloop.ClientConn) {
	// The clients exceed these limits, so they depend on further credit.
	limits := quic.Limits{StreamCount: 64, ConnectionWindowBytes: 256 << 10}
	conn.AdmitClient(limits, nil)
	if conn.GetProtocol() == webtransport.ALPN {
		if conn.StartHTTP3(4096); conn.WaitForRequest(ctx) == nil || conn.AcceptRequest("echo", limits) != nil {
			return
		}
	}
	copyStream := func(output io.WriteCloser, input io.Reader) {
		_, _ = io.Copy(output, input) // The client notices missing data.
		output.Close()
	}
	go func() {
		for input, err := conn.AcceptReceiveStream(ctx); err == nil; input, err = conn.AcceptReceiveStream(ctx) {
			if output, err := conn.OpenSendStream(ctx); err == nil {
				go copyStream(output, input)
			}
		}
	}()
	for stream, err := conn.AcceptStream(ctx); err == nil; stream, err = conn.AcceptStream(ctx) {
		go copyStream(stream, stream)
	}
}

func TestAioquicGetsItsDataBack(t *testing.T) {
	for _, test := range [][2]string{{"echo", "AES_256_GCM_SHA384"}, {"echo", "CHACHA20_POLY1305_SHA256"}, {webtransport.ALPN, "AES_128_GCM_SHA256"}} {
		t.Run(test[0]+" "+test[1], func(t *testing.T) {
			t.Parallel()
			path, _ := startEchoServer(t)
			testsupport.RunCommand(t, exec.Command("python3", "echo.py", path.Address, test[0], test[1]), 0)
			require.GreaterOrEqual(t, path.RebindingCount.Load(), int64(minRebindingCount))
		})
	}
}

// Firefox before 155 offers no WebTransport protocol, so a relay would refuse it.
func TestFirefoxGetsItsDataBack(t *testing.T) {
	path, certificateHash := startEchoServer(t)
	results := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/result" {
			results <- request.FormValue("text")
		} else {
			http.ServeFile(writer, request, "echo.html")
		}
	}))
	t.Cleanup(server.Close)
	profileDirectory := t.TempDir()
	const preferences = `user_pref("network.dns.disabled", true);` // A new profile would contact Mozilla's services.
	require.NoError(t, os.WriteFile(filepath.Join(profileDirectory, "user.js"), []byte(preferences), 0o600))
	command := exec.Command("firefox-esr", "--headless", "--no-remote", "--profile", profileDirectory, fmt.Sprintf("%s/?address=%s&hash=%x", server.URL, path.Address, certificateHash))
	testsupport.StartProcess(t, command, func() error { return command.Process.Signal(syscall.SIGTERM) })
	select {
	case result := <-results:
		require.Equal(t, "passed", result)
	case <-time.After(testTimeout):
		require.Fail(t, "the page reported no result")
	}
	require.GreaterOrEqual(t, path.RebindingCount.Load(), int64(minRebindingCount))
}
