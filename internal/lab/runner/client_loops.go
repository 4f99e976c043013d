//go:build linux

package runner

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

const (
	// observersPerLoop lets one wake-up serve many observers in a storm.
	observersPerLoop = 32
	// One client in independentClientPeriod uses quic-go, so that each run also checks the relays with a second QUIC implementation.
	independentClientPeriod = 8
)

// endpointPool is the event loops that the clients of one kind share. They take a fraction of the CPU time of quic-go,
// and acknowledge a relay's pings without waiting for a goroutine of their own.
type endpointPool struct {
	endpoints  []*quicloop.Endpoint
	takenCount atomic.Int64
}

// takeEndpoint returns nil if the next client uses quic-go.
func (p *endpointPool) takeEndpoint() *quicloop.Endpoint {
	count := int(p.takenCount.Add(1))
	if count%independentClientPeriod == 0 || len(p.endpoints) == 0 {
		return nil
	}
	return p.endpoints[(count-count/independentClientPeriod)%len(p.endpoints)]
}

// startClientLoops opens the endpoints of the observers, and of the publishers and subscribers that options give a connection each.
func (r *run) startClientLoops() error {
	err := r.startEndpoints(&r.observerLoops, min(1+len(r.plan.localRelays)/observersPerLoop, runtime.NumCPU()), transport.ProtocolV1)
	if err == nil && r.options.HasDedicatedPublishers {
		err = r.startEndpoints(&r.publisherLoops, runtime.NumCPU(), transport.ProtocolClient, transport.ProtocolV1)
	}
	if err == nil && r.options.DedicatedSubscriberShare > 0 {
		err = r.startEndpoints(&r.subscriberLoops, runtime.NumCPU(), transport.ProtocolV1)
	}
	return err
}

func (r *run) startEndpoints(pool *endpointPool, count int, protocols ...string) error {
	tlsConfig := r.issuer.clientTLS.Clone()
	tlsConfig.ServerName, tlsConfig.NextProtos, tlsConfig.MinVersion = commonHostName, protocols, tls.VersionTLS13
	for position := range count {
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(r.subnet.getRelayIP(position), 0)))
		if err != nil {
			return fmt.Errorf("open a socket for clients: %w", err)
		}
		endpoint, err := quicloop.NewLoop().AddEndpoint(socket, quicloop.Options{Config: quic.Config{TLS: tlsConfig}})
		if err != nil {
			return fmt.Errorf("start a loop for clients: %w", err)
		}
		pool.endpoints = append(pool.endpoints, endpoint)
	}
	return nil
}

func (r *run) stopClientLoops() {
	for _, endpoint := range slices.Concat(r.observerLoops.endpoints, r.publisherLoops.endpoints, r.subscriberLoops.endpoints) {
		_ = endpoint.Close("the run has ended")
	}
}

// selectObserverEndpoint returns nil if the observer of the local relay at position uses quic-go.
func (r *run) selectObserverEndpoint(position int) *quicloop.Endpoint {
	if position%independentClientPeriod == 0 {
		return nil
	}
	return r.observerLoops.endpoints[position*len(r.observerLoops.endpoints)/len(r.plan.localRelays)]
}
