package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// Run accepts every false end at a relay of the release. This test compares their number with that of the release alone.
func TestMixedMeshHasNoMoreFalseEndsThanTheReleaseAlone(t *testing.T) {
	if !isReleaseAvailable() {
		t.Skip("this test needs the build tag release")
	}
	for _, name := range []string{"short-cut", "detour", "general"} {
		t.Run(name, func(t *testing.T) {
			const count = 1000
			mixed, alone := runBatch(families[name], count, count), runBatch(withBuild(families[name], trace.OldBuild), count, count)
			t.Logf("false ends: %d in mixed meshes, %d with the release alone", mixed.ReleaseFalseEnds, alone.ReleaseFalseEnds)
			assert.LessOrEqual(t, mixed.ReleaseFalseEnds, alone.ReleaseFalseEnds)
		})
	}
}
