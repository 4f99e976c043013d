// Package httpclient has the settings that all outgoing HTTP requests share.
package httpclient

import (
	"crypto/tls"
	"net/http"
	"time"
)

// An HTTP/2 connection is pinged after pingDelay without input, and closed after pingTimeout without the answer.
const (
	pingDelay   = 5 * time.Second
	pingTimeout = 5 * time.Second
)

// NewTransport returns a transport that replaces a dead connection. The timeout of a request closes
// an HTTP/1.1 connection, but only resets a stream of an HTTP/2 connection, which would stay in the pool.
func NewTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = &tls.Config{MinVersion: tls.VersionTLS12}
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingDelay, PingTimeout: pingTimeout}
	return transport
}
