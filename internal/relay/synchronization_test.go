package relay

import (
	"errors"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestTableThatTakesOverTenSecondsIsNotCompleteEarly(t *testing.T) {
	var s synchronization
	var violation error
	for range 15 * time.Second / timing.Tick {
		s.hasTickHeartbeat, s.tickBytes = true, 2*quietTickBytes
		s.handleTick(100*time.Millisecond, false)
		if s.isComplete() {
			violation = errors.New("the table counts as complete while its transfer continues")
		}
	}
	testsupport.ExpectFailure(t, violation)
}
