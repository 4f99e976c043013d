package addressrace

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

// knownAddresses maps each HOST:PORT to the result of its last successful resolution.
var knownAddresses sync.Map

// ResolveAddresses returns the current addresses of hostPort.
func ResolveAddresses(ctx context.Context, hostPort string) ([]netip.AddrPort, error) {
	return resolveFamily(ctx, "ip", hostPort)
}

// resolveFamily returns the addresses of hostPort in network: "ip", "ip4" or "ip6".
func resolveFamily(ctx context.Context, network, hostPort string) ([]netip.AddrPort, error) {
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	// A shared Resolver would join this lookup to a pending one, which waits 5 s for a lost packet.
	resolver := &net.Resolver{PreferGo: net.DefaultResolver.PreferGo, StrictErrors: net.DefaultResolver.StrictErrors, Dial: net.DefaultResolver.Dial}
	port, err := resolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return nil, err
	}
	hosts, err := resolver.LookupNetIP(ctx, network, host)
	if err != nil {
		return nil, err
	}
	addresses := make([]netip.AddrPort, len(hosts))
	for index, address := range hosts {
		addresses[index] = netip.AddrPortFrom(address.Unmap(), uint16(port))
	}
	knownAddresses.Store(hostPort, addresses)
	return addresses, nil
}

// resolveFirstAddresses is ResolveAddresses, but after maxAttemptDelay it also accepts the addresses
// of one family. A lookup of both waits for its timeouts if the DNS server drops the queries of the other.
func resolveFirstAddresses(ctx context.Context, hostPort string) ([]netip.AddrPort, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan resolution[netip.AddrPort], 3)
	for network, delay := range map[string]time.Duration{"ip": 0, "ip4": maxAttemptDelay, "ip6": maxAttemptDelay} {
		defer time.AfterFunc(delay, func() {
			if addresses, err := resolveFamily(ctx, network, hostPort); err == nil || network == "ip" {
				results <- resolution[netip.AddrPort]{addresses, err}
			}
		}).Stop()
	}
	first := <-results
	return first.addresses, first.err
}

// resolveForDial is ResolveAddresses, but returns the known addresses if the lookup fails or takes more than maxAttemptDelay.
func resolveForDial(ctx context.Context, hostPort string) ([]netip.AddrPort, error) {
	known, isKnown := knownAddresses.Load(hostPort)
	if !isKnown {
		return resolveFirstAddresses(ctx, hostPort)
	}
	result := make(chan resolution[netip.AddrPort], 1)
	go func() {
		addresses, err := ResolveAddresses(context.WithoutCancel(ctx), hostPort) // A late answer serves the next call.
		result <- resolution[netip.AddrPort]{addresses, err}
	}()
	select {
	case resolved := <-result:
		if resolved.err == nil { // "No such host" can also mean that one of the two queries failed.
			return resolved.addresses, nil
		}
	case <-time.After(maxAttemptDelay):
	}
	return known.([]netip.AddrPort), nil
}
