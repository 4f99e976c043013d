// Package addressrace dials all addresses of a host name with staggered starts, as in
// RFC 8305. The standard library does that for TCP only, and for one address per family.
package addressrace

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"
)

const (
	// maxAttemptDelay is the time that an attempt has before the next one starts beside it.
	maxAttemptDelay = 250 * time.Millisecond
	// maxTotalDelay is the time by which all attempts have started.
	maxTotalDelay = 750 * time.Millisecond
	// resolutionInterval is how often the host name is resolved again while no attempt has succeeded.
	resolutionInterval = 650 * time.Millisecond
)

// Dial resolves hostPort and returns the first successful result of dial, or the errors of all addresses. Addresses that
// the name gains meanwhile are dialed too, and failed ones again while another is pending.
// dial must return once its context is done. Further successful results go to discard.
func Dial[Result any](
	ctx context.Context, hostPort string, dial func(context.Context, netip.AddrPort) (Result, error), discard func(Result),
) (Result, error) {
	if address, err := netip.ParseAddrPort(hostPort); err == nil {
		return dial(ctx, netip.AddrPortFrom(address.Addr().Unmap(), address.Port()))
	}
	return raceAddresses(ctx, func(ctx context.Context) ([]netip.AddrPort, error) { return resolveForDial(ctx, hostPort) }, dial, discard)
}

// DialTargets is Dial for a fixed list, which must not be empty. It dials each target once.
func DialTargets[Target comparable, Result any](
	ctx context.Context, targets []Target, dial func(context.Context, Target) (Result, error), discard func(Result),
) (Result, error) {
	return raceTargets(ctx, nil, func(context.Context) ([]Target, error) { return targets, nil }, dial, discard)
}

// interleaveFamilies keeps the resolver's order within each family, and its first address.
func interleaveFamilies(addresses []netip.AddrPort) (result []netip.AddrPort) {
	families := map[bool][]netip.AddrPort{}
	for _, address := range addresses {
		families[address.Addr().Is4()] = append(families[address.Addr().Is4()], address)
	}
	for isIPv4 := len(addresses) > 0 && addresses[0].Addr().Is4(); len(result) < len(addresses); isIPv4 = !isIPv4 {
		if family := families[isIPv4]; len(family) > 0 {
			result, families[isIPv4] = append(result, family[0]), family[1:]
		}
	}
	return result
}

func raceAddresses[Result any](
	ctx context.Context, resolve func(context.Context) ([]netip.AddrPort, error),
	dial func(context.Context, netip.AddrPort) (Result, error), discard func(Result),
) (Result, error) {
	return raceTargets(ctx, time.Tick(resolutionInterval), func(ctx context.Context) ([]netip.AddrPort, error) {
		addresses, err := resolve(ctx)
		return interleaveFamilies(addresses), err
	}, dial, discard)
}

func raceTargets[Target comparable, Result any](
	ctx context.Context, resolutionTicks <-chan time.Time, resolve func(context.Context) ([]Target, error),
	dial func(context.Context, Target) (Result, error), discard func(Result),
) (result Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, failures, resolutions, finished := make(chan Result), make(chan failure[Target]), make(chan resolution[Target]), make(chan struct{})
	defer close(finished)
	runAttempt := func(address Target) {
		if result, err := dial(ctx, address); err != nil {
			sendUnlessFinished(failures, failure[Target]{address, err}, finished)
		} else if !sendUnlessFinished(results, result, finished) {
			discard(result)
		}
	}
	runResolution := func() {
		addresses, err := resolve(ctx)
		sendUnlessFinished(resolutions, resolution[Target]{addresses, err}, finished)
	}
	var (
		addresses, failedAddresses []Target
		errs                       []error
		startedCount               int
		nextStart                  <-chan time.Time
	)
	go runResolution()
	for len(errs) == 0 || len(errs) < len(addresses) {
		if nextStart == nil && startedCount < len(addresses) {
			go runAttempt(addresses[startedCount])
			startedCount, nextStart = startedCount+1, time.After(min(maxAttemptDelay, maxTotalDelay/time.Duration(max(len(addresses)-1, 1))))
		}
		select {
		case result = <-results:
			return result, nil
		case failed := <-failures:
			failedAddresses, errs, nextStart = append(failedAddresses, failed.address), append(errs, fmt.Errorf("%v: %w", failed.address, failed.err)), nil
		case <-nextStart:
			nextStart = nil
		case <-resolutionTicks:
			go runResolution()
			for _, address := range failedAddresses {
				go runAttempt(address)
			}
			failedAddresses, errs = nil, nil
		case resolved := <-resolutions:
			if resolved.err != nil && len(addresses) == 0 {
				return result, resolved.err
			}
			for _, address := range resolved.addresses {
				if !slices.Contains(addresses, address) {
					addresses = append(addresses, address)
				}
			}
		}
	}
	if len(errs) == 1 {
		return result, errors.Unwrap(errs[0])
	}
	return result, errors.Join(errs...)
}

type failure[Target any] struct {
	address Target
	err     error
}

type resolution[Target any] struct {
	addresses []Target
	err       error
}

func sendUnlessFinished[Value any](channel chan<- Value, value Value, finished <-chan struct{}) (isSent bool) {
	select {
	case channel <- value:
		return true
	case <-finished:
		return false
	}
}
