package addressrace

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// behavior is what dialing one address does.
type behavior func(ctx context.Context) error

func answerAfter(delay time.Duration) behavior {
	return func(context.Context) error {
		time.Sleep(delay)
		return nil
	}
}

func stayUnanswered(ctx context.Context) error {
	wait.Sleep(ctx, time.Hour)
	return ctx.Err()
}

func refuseDial(context.Context) error { return errors.New("refused") }

func TestRaceReachesTheWorkingAddressWithinASecond(t *testing.T) {
	type outcome struct {
		index, discardedCount int
		duration              time.Duration
		errorText             string
	}
	const millisecond = time.Millisecond
	answerAtOnce, refusalCount := answerAfter(0), 0
	for name, testCase := range map[string]struct {
		behaviors []behavior
		// laterCount addresses, the last ones, are resolved only after 1 s.
		laterCount int
		expected   outcome
	}{
		"first works":   {[]behavior{answerAtOnce, answerAtOnce}, 0, outcome{}},
		"first is dead": {[]behavior{stayUnanswered, answerAtOnce}, 0, outcome{index: 1, duration: 250 * millisecond}},
		"first refuses": {[]behavior{refuseDial, answerAtOnce}, 0, outcome{index: 1}},
		"first is slow": {[]behavior{answerAfter(time.Second), answerAtOnce}, 0, outcome{index: 1, duration: 250 * millisecond, discardedCount: 1}},
		"five are dead": {
			[]behavior{stayUnanswered, stayUnanswered, stayUnanswered, stayUnanswered, stayUnanswered, answerAtOnce}, 0,
			outcome{index: 5, duration: 750 * millisecond},
		},
		"the name moves": {[]behavior{stayUnanswered, answerAtOnce}, 1, outcome{index: 1, duration: 2 * resolutionInterval}},
		"a refusal ends": {[]behavior{stayUnanswered, func(context.Context) error {
			if refusalCount++; refusalCount == 1 {
				return errors.New("refused")
			}
			return nil
		}}, 0, outcome{index: 1, duration: resolutionInterval}},
		"none works": {
			[]behavior{stayUnanswered, refuseDial}, 0,
			outcome{duration: 3 * time.Second, errorText: "192.0.2.1:1: refused\n192.0.2.1:0: context deadline exceeded"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunTest(t, func(t *testing.T) {
				var addresses []netip.AddrPort
				for index := range testCase.behaviors {
					addresses = append(addresses, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(index)))
				}
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				startTime, discarded := time.Now(), make(chan int, len(addresses))
				index, err := raceAddresses(ctx, func(context.Context) ([]netip.AddrPort, error) {
					if time.Since(startTime) < time.Second {
						return addresses[:len(addresses)-testCase.laterCount], nil
					}
					return addresses, nil
				}, func(ctx context.Context, address netip.AddrPort) (int, error) {
					return int(address.Port()), testCase.behaviors[address.Port()](ctx)
				}, func(index int) { discarded <- index })
				actual := outcome{index: index, duration: time.Since(startTime)}
				if err != nil {
					actual.errorText = err.Error()
				}
				time.Sleep(time.Minute)
				actual.discardedCount = len(discarded)
				assert.Equal(t, testCase.expected, actual)
			})
		})
	}
}

func TestFamiliesAlternate(t *testing.T) {
	parseAddresses := func(texts ...string) (addresses []netip.AddrPort) {
		for _, text := range texts {
			addresses = append(addresses, netip.MustParseAddrPort(text))
		}
		return addresses
	}
	assert.Equal(t, parseAddresses("[::1]:1", "127.0.0.1:1", "[::2]:1", "[::3]:1"),
		interleaveFamilies(parseAddresses("[::1]:1", "[::2]:1", "[::3]:1", "127.0.0.1:1")))
}
