package quota

import (
	"fmt"
	"testing"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestOneCredentialAtSeveralRelaysAtOnceLeavesRoomInTheTable(t *testing.T) {
	const relayCount, tableSize = 3, 10_000
	totalCount := 0
	for range relayCount {
		freeRecordCount := tableSize // The starts at the other relays have not arrived.
		startCount, _ := publishNames(openSession(t, NewLedger(defaults), "a"), tableSize, 10, &freeRecordCount)
		totalCount += startCount
	}
	var violation error
	if totalCount >= tableSize {
		violation = fmt.Errorf("one credential has started %d broadcasts, and max-broadcasts is %d", totalCount, tableSize)
	}
	testsupport.ExpectFailure(t, violation)
}
