package mediasim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first schedule")
	scheduleCount = flag.Uint64("schedules", 0, "number of schedules, or 0 for the test's default; a single one is traced")
)

// runSchedules runs consecutive seeds on all processors, and logs the counts of each class.
func runSchedules(t *testing.T, s setup, defaultCount uint64) {
	count := cmp.Or(*scheduleCount, defaultCount)
	if count == 1 {
		s.trace = os.Stdout
	}
	var (
		workers     sync.WaitGroup
		nextIndex   atomic.Uint64
		mutex       sync.Mutex
		counts      = map[string]map[string]int{}
		failedSeeds = map[string][]uint64{}
	)
	for _, c := range s.classes {
		counts[c.name] = map[string]int{}
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextIndex.Add(1); index <= count; index = nextIndex.Add(1) {
				seed := *firstSeed + index - 1
				outcome, className := s.runSeed(seed), s.getClass(seed).name
				mutex.Lock()
				for name, value := range outcome.counts {
					counts[className][name] += value
				}
				for _, v := range outcome.violations {
					key := fmt.Sprintf("%s: %s (%s)", v.kind, v.detail, className)
					failedSeeds[key] = append(failedSeeds[key], seed)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, c := range s.classes {
		t.Log(c.name, counts[c.name])
	}
	for _, key := range slices.Sorted(maps.Keys(failedSeeds)) {
		seeds := slices.Sorted(slices.Values(failedSeeds[key]))
		t.Errorf("%s: %d schedules, with the seeds %v", key, len(seeds), seeds[:min(len(seeds), 4)])
	}
}

func TestSchedulesOnModelRouting(t *testing.T) {
	runSchedules(t, setup{classes: classes, newRouting: newModelRouting}, 7000)
}

func TestEachOfTwoCompletedLogsHasItsReason(t *testing.T) {
	require.Empty(t, setup{classes: classes, newRouting: newModelRouting}.runSeed(50113996).violations)
}

func TestSchedulesWithContinuedMoves(t *testing.T) {
	continued := slices.Clone(classes)
	for index := range continued {
		continued[index].continuesMoves = true
	}
	runSchedules(t, setup{classes: continued, newRouting: newModelRouting}, 3500)
}

func TestScheduleIsDeterministic(t *testing.T) {
	for seed := range uint64(10 * len(classes)) {
		var first, second strings.Builder
		setup{classes: classes, newRouting: newModelRouting, trace: &first}.runSeed(seed)
		setup{classes: classes, newRouting: newModelRouting, trace: &second}.runSeed(seed)
		require.Equal(t, first.String(), second.String(), "seed %d", seed)
	}
}
