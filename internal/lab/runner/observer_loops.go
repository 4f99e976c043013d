//go:build linux

package runner

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"runtime"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

const (
	// observersPerLoop lets one wake-up serve many observers in a storm.
	observersPerLoop = 32
	// One observer in independentObserverPeriod uses quic-go, so that each run also checks the relays with a second QUIC implementation.
	independentObserverPeriod = 8
)

// startObserverLoops opens the endpoints that the observers share.
func (r *run) startObserverLoops() error {
	tlsConfig := r.issuer.clientTLS.Clone()
	tlsConfig.ServerName, tlsConfig.NextProtos, tlsConfig.MinVersion = commonHostName, []string{transport.ProtocolV1}, tls.VersionTLS13
	for position := range min(1+len(r.plan.localRelays)/observersPerLoop, runtime.NumCPU()) {
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(r.subnet.getRelayIP(position), 0)))
		if err != nil {
			return fmt.Errorf("open the observers' socket: %w", err)
		}
		endpoint, err := quicloop.NewLoop().AddEndpoint(socket, quicloop.Options{Config: quic.Config{TLS: tlsConfig}})
		if err != nil {
			return fmt.Errorf("start the observers' loop: %w", err)
		}
		r.observerEndpoints = append(r.observerEndpoints, endpoint)
	}
	return nil
}

func (r *run) stopObserverLoops() {
	for _, endpoint := range r.observerEndpoints {
		_ = endpoint.Close("the run has ended")
	}
}

// selectObserverEndpoint returns nil if the observer of the local relay at position uses quic-go.
func (r *run) selectObserverEndpoint(position int) *quicloop.Endpoint {
	if position%independentObserverPeriod == 0 {
		return nil
	}
	return r.observerEndpoints[position*len(r.observerEndpoints)/len(r.plan.localRelays)]
}
