package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEvidenceFromWithinOnePauseGetsTheWaitAfterTheNextOnly(t *testing.T) {
	const second = time.Second
	clock := Clock{stalls: []stall{{10 * second, 15 * second}, {16 * second, 21 * second}, {22 * second, 27 * second}}}
	for heardAt, expected := range map[Time]Time{9 * second: 15 * second, 14 * second: 21 * second, 26 * second: 27 * second, 28 * second: Never} {
		assert.Equal(t, expected, clock.FindPauseEnd(heardAt), "heardAt %v", heardAt)
	}
}
