package sim

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/assert"
)

var usesRelease04 = flag.Bool("release-0.4", false, "the old build of a random schedule is version 0.4 instead of 0.3")

// withRelease04 returns a generator in whose schedules the old build is version 0.4.
func withRelease04(generate func(seed uint64) Schedule) func(seed uint64) Schedule {
	return func(seed uint64) Schedule { return selectRelease04(generate(seed)) }
}

func TestFamiliesInAMixWithRelease04(t *testing.T) {
	if !isReleaseAvailable() {
		t.Skip("this test needs the build tag release")
	}
	for name, count := range map[string]int{
		"general": 2000, "default-drain": 500, "standby-drain": 500, "origin-restart": 500, "moves": 200, "faulty-moves": 200,
		"lost-end": 500, "late-end": 500, "slow-standby": 500, "lossy-route": 200, "detour": 200, "bulk-reroute": 20,
	} {
		t.Run(name, func(t *testing.T) {
			assert.Empty(t, runBatch(withRelease04(families[name]), count, count).failingSeeds)
		})
	}
}
