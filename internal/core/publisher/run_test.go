package publisher

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFirstHopOutlastsAMoveButNoRestart(t *testing.T) {
	const firstID, nextID = minPublicationID + 2, minPublicationID + 4
	run := computeRun("alice", 77)
	assert.Equal(t, run.GetFirstHop(firstID), run.replaceKind(runContinued).GetFirstHop(nextID))
	assert.LessOrEqual(t, run.GetFirstHop(firstID), uint64(maxPublicationID))
	assert.NotEqual(t, run.GetFirstHop(firstID), computeRun("bob", 77).GetFirstHop(firstID))
	assert.EqualValues(t, nextID, run.replaceKind(runRestarted).GetFirstHop(nextID))
	assert.EqualValues(t, nextID, Run(0).GetFirstHop(nextID))
}
