package admin

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"
)

// meshTimeout bounds a crawl for the status page.
const meshTimeout = 30 * time.Second

// MeshRelay is a node of the picture on the status page.
type MeshRelay struct {
	Name string  `json:"name"`
	ID   RelayID `json:"id"`
	// State is empty for a peer whose admin server has not answered.
	State    State      `json:"state"`
	Version  string     `json:"version,omitempty"`
	Sessions int        `json:"sessions"`
	Links    []MeshLink `json:"links,omitempty"`
}

// MeshLink is one end's view of a link.
type MeshLink struct {
	Peer  string        `json:"peer"`
	State PeerState     `json:"state"`
	RTT   time.Duration `json:"rtt_ns"`
}

// serveMesh crawls from this relay's own admin address, with the request's token or else the relay's certificate.
func (e sourceEndpoints) serveMesh(writer http.ResponseWriter, request *http.Request) error {
	localAddress, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if !isTCP {
		return fmt.Errorf("the request has the local address %v, expected TCP", localAddress)
	}
	crawling := newConnector(extractToken(request))
	defer crawling.client.CloseIdleConnections()
	if credentials := e.source.GetAdminPolicy().Credentials; credentials != nil {
		crawling.trustRelays(credentials.GetRoots())
		crawling.tlsConfig.Certificates = append(crawling.tlsConfig.Certificates, credentials.Certificate)
	}
	ctx, cancel := context.WithTimeout(attachConnector(request.Context(), crawling, CredentialFlags{}), meshTimeout)
	defer cancel()
	relays, err := e.source.CrawlMesh(ctx, localAddress.String())
	return writeJSON(writer, relays, err)
}
