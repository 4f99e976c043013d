package admin

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"strings"

	"github.com/relaymesh/relaymesh/internal/config"
)

// ErrPrivateData is why a request gets no events, audiences, histories or activity of sessions.
var ErrPrivateData = errors.New("without admin-token-file or admin-tls, the relay serves this only on a loopback address")

// checkCredentials returns an error if the relay requires credentials, and request lacks valid ones.
func (e sourceEndpoints) checkCredentials(request *http.Request) error {
	policy := e.source.GetAdminPolicy()
	if !policy.RequiresCredentials() {
		return nil
	}
	var chain []*x509.Certificate
	if request.TLS != nil {
		chain = request.TLS.PeerCertificates
	}
	err := policy.CheckCredentials(extractToken(request), chain)
	if path := request.URL.Path; err != nil && len(chain) > 0 && !policy.LacksDenials && (path == "/api/status" || path == "/api/peers") {
		if _, peerErr := policy.Credentials.VerifyPeer(chain); peerErr == nil { // Another relay draws the mesh.
			return nil
		}
	}
	return err
}

// extractToken returns the bearer token, or the password of basic authentication, for which browsers ask.
func extractToken(request *http.Request) string {
	if scheme, value, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(value)
	}
	_, password, _ := request.BasicAuth()
	return password
}

// allowsPrivateData reports whether a request that has passed checkCredentials may get events, audiences and what clients do.
func (e sourceEndpoints) allowsPrivateData(request *http.Request) bool {
	return isLoopbackRequest(request) || e.source.GetAdminPolicy().RequiresCredentials()
}

// restrictEndpoint returns handler for an endpoint that has only private data.
func (e sourceEndpoints) restrictEndpoint(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if e.allowsPrivateData(request) {
			handler.ServeHTTP(writer, request)
		} else {
			http.Error(writer, ErrPrivateData.Error(), http.StatusForbidden)
		}
	})
}

// guardHandler applies the checks that all endpoints share. Load balancers and probes need no credentials.
func (e sourceEndpoints) guardHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.TLS == nil && !isHostAllowed(request) {
			http.Error(writer, "the Host header of a request to a loopback address must be localhost or a loopback IP address", http.StatusForbidden)
			return
		}
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		if path := request.URL.Path; path != "/healthz" && path != "/readyz" {
			if err := e.checkCredentials(request); err != nil {
				writer.Header().Set("WWW-Authenticate", `Basic realm="relaymesh admin"`)
				http.Error(writer, err.Error(), http.StatusUnauthorized)
				return
			}
		}
		handler.ServeHTTP(writer, request)
	})
}

func isLoopbackRequest(request *http.Request) bool {
	localAddress, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return !isTCP || localAddress.IP.IsLoopback()
}

// isHostAllowed prevents DNS rebinding: a web page that resolves its own
// domain to a loopback address still sends that domain in the Host header.
func isHostAllowed(request *http.Request) bool {
	host, _, err := net.SplitHostPort(request.Host)
	if err != nil {
		host = strings.Trim(request.Host, "[]")
	}
	return !isLoopbackRequest(request) || config.IsLoopbackHost(host)
}

// wrapListener adds TLS if the source's policy has it. Each request verifies the client's certificate, so that a revocation applies to open connections.
func wrapListener(listener net.Listener, source Source) net.Listener {
	if source.GetAdminPolicy().Credentials == nil {
		return listener
	}
	return tls.NewListener(listener, &tls.Config{
		MinVersion: tls.VersionTLS12, ClientAuth: tls.RequestClientCert,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &source.GetAdminPolicy().Credentials.Certificate, nil
		},
	})
}
