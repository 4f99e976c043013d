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
	hosts, err := resolver.LookupNetIP(ctx, "ip", host)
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

// resolveForDial is ResolveAddresses, but returns the known addresses if the lookup fails or takes more than maxAttemptDelay.
func resolveForDial(ctx context.Context, hostPort string) ([]netip.AddrPort, error) {
	known, isKnown := knownAddresses.Load(hostPort)
	if !isKnown {
		return ResolveAddresses(ctx, hostPort)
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
