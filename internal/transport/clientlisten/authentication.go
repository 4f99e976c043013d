package clientlisten

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/webtransport"
)

// refusalSender answers an HTTP request with an error.
type refusalSender func(status int, text string)

func newRefusalSender(writer http.ResponseWriter) refusalSender {
	return func(status int, text string) { http.Error(writer, text, status) }
}

// selectTLSConfig requests a certificate only on raw QUIC, since a browser would prompt its user for one. The authenticator
// verifies it, so that a refusal states its reason. Resumption is off: its tickets would be useless after a restart.
func (l *Listener) selectTLSConfig(hello *tls.ClientHelloInfo, address fmt.Stringer) *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: l.getCertificate, NextProtos: []string{webtransport.ALPN}, SessionTicketsDisabled: true}
	isOffered := func(protocol string) bool { return slices.Contains(hello.SupportedProtos, protocol) }
	if protocol := transport.SelectClientProtocol(isOffered); protocol != "" {
		config.NextProtos, config.ClientAuth = []string{protocol}, tls.RequestClientCert
	} else if !isOffered(webtransport.ALPN) {
		l.recordRefusal(address.String(), quota.ReasonProtocol, describeOffer("ALPN", hello.SupportedProtos, transport.ProtocolV1))
	}
	return config
}

// admitCertificate authenticates a session on raw QUIC and calls reserveSession, or closes it and returns a nil account.
func (l *Listener) admitCertificate(session transport.Session, chain []*x509.Certificate) (auth.Grant, *quota.Session) {
	grant, err := l.options.Authenticator.AuthenticateCertificate(chain)
	return grant, l.reserveRawSession(session, auth.IdentifyCertificate(chain), err)
}

// waitForSetup is admitCertificate for a protocol whose SETUP can state a path and a token. A token takes
// precedence over a certificate. With a certificate the path is ignored, and names are relative to its root.
func (l *Listener) waitForSetup(session *Session) (auth.Grant, *quota.Session) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	conn := session.Conn
	l.setWithoutSession(conn, true)
	defer l.setWithoutSession(conn, false)
	chain := conn.TakeCertificates() // A parsed chain can be large, so it is not kept during the wait.
	hasCertificate, credential := len(chain) > 0, auth.IdentifyCertificate(chain)
	certificateGrant, certificateErr := l.options.Authenticator.AuthenticateCertificate(chain)
	target, setup, err := l.options.ReadSetup(ctx, conn)
	if session.Setup = setup; err != nil {
		l.recordRefusal(conn.GetRemoteAddress().String(), quota.ReasonProtocol, err)
		return auth.Grant{}, nil
	}
	escapedPath, query, _ := strings.Cut(target, "?")
	path, pathErr := url.PathUnescape(escapedPath)
	token, err := auth.ExtractToken(query)
	var grant auth.Grant
	if err = cmp.Or(err, pathErr); err == nil && token == "" && hasCertificate {
		return certificateGrant, l.reserveRawSession(conn, credential, certificateErr)
	} else if err == nil {
		grant, err = l.options.Authenticator.AuthenticateURL(path, token)
	}
	return grant, l.reserveRawSession(conn, auth.IdentifyToken(token), err)
}

// reserveRawSession calls reserveSession, and closes the session if that fails.
func (l *Listener) reserveRawSession(session transport.Session, credential string, authenticationErr error) *quota.Session {
	account, err := l.reserveSession(session.GetRemoteAddress().String(), credential, authenticationErr)
	if isLimitError(err) {
		session.Close(transport.CodeLimitExceeded, err.Error())
	} else if err != nil {
		session.Close(transport.CodeUnauthorized, err.Error())
	}
	return account
}

// admitWebTransport is admitRequest for a request of HTTP/3. It also calls accept.
func (l *Listener) admitWebTransport(request *http.Request, accept func(protocol string) error, refuse refusalSender) (grant auth.Grant, account *quota.Session) {
	protocol := transport.SelectClientProtocol(func(protocol string) bool { return offersProtocol(request, webTransportOfferHeader, `"`+protocol+`"`) })
	switch {
	case request.Method != http.MethodConnect:
		refuse(http.StatusNotFound, "this is a Media over QUIC relay: expected a WebTransport request")
	case protocol == "":
		l.refuseProtocol(refuse, request, describeOffer(webTransportOfferHeader, request.Header.Values(webTransportOfferHeader), transport.ProtocolV1))
	default:
		grant, account = l.admitRequest(refuse, request)
	}
	if account == nil {
		return grant, nil
	}
	if err := accept(protocol); err != nil {
		account.Close()
		l.refuseProtocol(refuse, request, err)
		return grant, nil
	}
	return grant, account
}

func (l *Listener) refuseProtocol(refuse refusalSender, request *http.Request, err error) {
	l.recordRefusal(request.RemoteAddr, quota.ReasonProtocol, err)
	refuse(http.StatusBadRequest, err.Error())
}

// admitRequest authenticates request and calls reserveSession, or sends the refusal and returns a nil account.
func (l *Listener) admitRequest(refuse refusalSender, request *http.Request) (grant auth.Grant, account *quota.Session) {
	token, err := auth.ExtractToken(request.URL.RawQuery)
	if err = cmp.Or(l.checkOrigin(request.Header.Get("Origin")), err); err == nil {
		grant, err = l.options.Authenticator.AuthenticateURL(request.URL.Path, token)
	}
	switch account, err = l.reserveSession(request.RemoteAddr, auth.IdentifyToken(token), err); {
	case isLimitError(err):
		refuse(http.StatusServiceUnavailable, err.Error())
	case errors.Is(err, auth.ErrForbidden):
		refuse(http.StatusForbidden, err.Error())
	case err != nil:
		refuse(http.StatusUnauthorized, err.Error())
	}
	return grant, account
}
