package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNextLogIDFollowsTheFormulaOfThePreviousRelease(t *testing.T) {
	var tail logTail
	tail.addRecord(MakeObjectRecord(Position{7, 0}, &Object{Payload: make([]byte, 100)}))
	tail.addRecord(MakeObjectRecord(Position{6, 0}, &Object{Payload: make([]byte, 50)}))
	tail.addRecord(MakeObjectRecord(Position{7, 1}, &Object{Payload: make([]byte, 3)}))
	require.Equal(t, LogID(0xabcde0457a), tail.deriveNextID(0xabcde00005, 9))
}
