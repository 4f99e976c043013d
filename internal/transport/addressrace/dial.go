// Package addressrace dials all addresses of a host name with staggered starts, as in
// RFC 8305. The standard library does that for TCP only, and for one address per family.
package addressrace

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	// maxAttemptDelay is the time that an attempt has before the next one starts beside it.
	maxAttemptDelay = 250 * time.Millisecond
	// maxTotalDelay is the time by which all attempts have started.
	maxTotalDelay = 750 * time.Millisecond
)

// Dial resolves hostPort and returns the first successful result of dial, or the errors of all
// addresses. dial must return once its context is done. Further successful results go to discard.
func Dial[Result any](
	ctx context.Context, hostPort string, dial func(context.Context, netip.AddrPort) (Result, error), discard func(Result),
) (result Result, err error) {
	addresses, err := ResolveAddresses(ctx, hostPort)
	if err != nil {
		return result, err
	}
	if len(addresses) == 1 {
		return dial(ctx, addresses[0])
	}
	return raceAddresses(ctx, interleaveFamilies(addresses), dial, discard)
}

// ResolveAddresses returns the addresses that Dial would try.
func ResolveAddresses(ctx context.Context, hostPort string) ([]netip.AddrPort, error) {
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return nil, err
	}
	hosts, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	addresses := make([]netip.AddrPort, len(hosts))
	for index, address := range hosts {
		addresses[index] = netip.AddrPortFrom(address.Unmap(), uint16(port))
	}
	return addresses, err
}

// interleaveFamilies keeps the resolver's order within each family, and its first address.
func interleaveFamilies(addresses []netip.AddrPort) (result []netip.AddrPort) {
	families := map[bool][]netip.AddrPort{}
	for _, address := range addresses {
		families[address.Addr().Is4()] = append(families[address.Addr().Is4()], address)
	}
	for isIPv4 := addresses[0].Addr().Is4(); len(result) < len(addresses); isIPv4 = !isIPv4 {
		if family := families[isIPv4]; len(family) > 0 {
			result, families[isIPv4] = append(result, family[0]), family[1:]
		}
	}
	return result
}

func raceAddresses[Result any](
	ctx context.Context, addresses []netip.AddrPort, dial func(context.Context, netip.AddrPort) (Result, error), discard func(Result),
) (result Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, failures, finished := make(chan Result), make(chan error, len(addresses)), make(chan struct{})
	defer close(finished)
	runAttempt := func(address netip.AddrPort) {
		result, err := dial(ctx, address)
		if err != nil {
			failures <- fmt.Errorf("%s: %w", address, err)
			return
		}
		select {
		case results <- result:
		case <-finished:
			discard(result)
		}
	}
	attemptDelay := min(maxAttemptDelay, maxTotalDelay/time.Duration(len(addresses)-1))
	var errs []error
	for unstarted := addresses; len(errs) < len(addresses); {
		var nextStart <-chan time.Time
		if len(unstarted) > 0 {
			go runAttempt(unstarted[0])
			unstarted, nextStart = unstarted[1:], time.After(attemptDelay)
		}
		select {
		case result = <-results:
			return result, nil
		case err := <-failures:
			errs = append(errs, err)
		case <-nextStart:
		}
	}
	return result, errors.Join(errs...)
}
