package clientlisten

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport/qmux"
)

// The headers in which clients offer their protocols.
const (
	webSocketOfferHeader    = "Sec-WebSocket-Protocol"
	webTransportOfferHeader = "WT-Available-Protocols"
)

func (l *Listener) startHTTP(tcpListener net.Listener) {
	tcpListener = admittingListener{tcpListener, l}
	if !l.options.IsDev {
		tcpListener = tls.NewListener(tcpListener, &tls.Config{GetCertificate: l.getCertificate, NextProtos: []string{"http/1.1"}})
	}
	l.httpServer = &http.Server{
		Handler:        http.HandlerFunc(l.serveHTTP),
		ConnContext:    storePendingConn,
		ReadTimeout:    requestTimeout, // A hijack clears both deadlines.
		WriteTimeout:   requestTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(l.options.Logger.Handler(), slog.LevelDebug),
	}
	l.httpServer.SetKeepAlivesEnabled(false)
	go func() {
		if err := l.httpServer.Serve(tcpListener); !errors.Is(err, http.ErrServerClosed) {
			l.options.Logger.Error("the client TCP socket failed", "error", err)
		}
	}()
}

func (l *Listener) serveHTTP(writer http.ResponseWriter, request *http.Request) {
	switch {
	case request.Header.Get("Upgrade") != "":
		l.serveWebSocket(writer, request)
	case l.options.IsDev && request.URL.Path == "/certificate.sha256":
		// The hash is public, and a page on another port reads it.
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Cache-Control", "no-store")
		fmt.Fprintf(writer, "%x", sha256.Sum256(l.options.GetCertificate().Certificate[0]))
	default:
		http.Error(writer, "this is a Media over QUIC relay: expected a WebSocket request", http.StatusNotFound)
	}
}

func (l *Listener) serveWebSocket(writer http.ResponseWriter, request *http.Request) {
	if !offersProtocol(request, webSocketOfferHeader, qmux.AcceptedSubprotocols...) {
		expected := "one of " + strings.Join(qmux.Subprotocols, ", ")
		l.refuseProtocol(newRefusalSender(writer), request, describeOffer(webSocketOfferHeader, request.Header.Values(webSocketOfferHeader), expected))
		return
	}
	grant, account := l.admitRequest(newRefusalSender(writer), request)
	if account == nil {
		return
	}
	var accepted atomic.Pointer[Session]
	session, err := qmux.Accept(writer, request, qmux.Config{
		IsServer:              true,
		RemoteAddress:         net.TCPAddrFromAddrPort(netip.MustParseAddrPort(request.RemoteAddr)),
		StreamWindowBytes:     initialStreamWindowBytes,
		ConnectionWindowBytes: maxStreamWindowBytes,
		MaxIncomingStreams:    uint64(l.options.getStreamLimit()),
		IdleTimeout:           idleTimeout,
		BeforeMessage:         func(ctx context.Context, byteCount int) { l.waitForMemory(ctx, accepted.Load(), byteCount) },
	})
	if err != nil { // Accept has sent the response.
		l.recordRefusal(request.RemoteAddr, quota.ReasonProtocol, err)
		account.Close()
		return
	}
	conn := request.Context().Value(pendingConnKey{}).(pendingConn)
	conn.finish()
	accepted.Store(&Session{Quota: account, Transport: session, tcp: conn.monitor, RequestsTimestamps: requestsTimestamps(request)})
	l.deliverSession(accepted.Load(), grant)
}

func requestsTimestamps(request *http.Request) bool {
	return request.URL.Query().Get("timestamps") == "1"
}

// offersProtocol reports whether the list in the named header has one of the supported items.
func offersProtocol(request *http.Request, header string, supported ...string) bool {
	for item := range strings.SplitSeq(strings.Join(request.Header.Values(header), ","), ",") {
		if item, _, _ = strings.Cut(item, ";"); slices.Contains(supported, strings.TrimSpace(item)) {
			return true
		}
	}
	return false
}

func describeOffer(field string, offered []string, expected string) error {
	return fmt.Errorf("%s must offer %s, and is %.200q", field, expected, strings.Join(offered, ", "))
}

// checkOrigin protects a development relay, which grants everything, from the
// pages of other sites in its user's browser. Any other relay accepts every
// origin, because a browser adds no credentials that a page did not supply.
func (l *Listener) checkOrigin(origin string) error {
	if !l.options.IsDev || origin == "" {
		return nil
	}
	if parsed, err := url.Parse(origin); err == nil && (parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback()) {
		return nil
	}
	return fmt.Errorf("%w: a development relay accepts only pages from a loopback host, not from %.100q", auth.ErrForbidden, origin)
}
