package media

import (
	"math/rand/v2"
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

func TestLogIDsOfATrackDoNotRecurAndStateItsOrder(t *testing.T) {
	for _, isOrdered := range []bool{false, true} {
		const logCount = 10_000
		source := (&testMesh{TB: t}).addRelay().AddSource(SourceConfig{Broadcast: testTrack.Broadcast})
		source.AddPublication(Publication{ID: 1}, nil)
		random, usedIDs, seriesCount := rand.New(rand.NewPCG(1, 1)), map[LogID]bool{}, 0
		for header := (LogHeader{Properties: TrackProperties{IsOrdered: isOrdered}}); header.FirstGroup < logCount; header.FirstGroup++ {
			previousID := header.ID
			if header.ID = source.ChooseLogID(testTrack.Name, header, random.Uint64()); !haveSamePublisher(previousID, header.ID) {
				seriesCount++
			}
			require.False(t, usedIDs[header.ID], "the ID of log %d has been used", header.FirstGroup)
			require.Equal(t, isOrdered, header.ID.IsOrdered())
			usedIDs[header.ID] = true
			source.StartLog(testTrack.Name, WriterConfig{Header: header}).End(EndCompleted, 0)
		}
		require.Less(t, seriesCount, logCount/500)
	}
}

// A relay of version 0.4 behind one of 0.3 describes each log as partial and unordered.
func TestOnlyAPartialLogTakesItsOrderFromItsID(t *testing.T) {
	for _, isPartial := range []bool{false, true} {
		p := newIdlePath(t)
		p.lastLogID, p.publisher.header.IsPartial = orderedLogMark<<logMarkShift, isPartial
		v := p.addEdgeViewer(goViewerConfig)
		p.publisher.writeGroups(1, 1)
		v.isStalled = true
		p.publisher.writeGroups(199, 1)
		v.isStalled = false
		p.advanceTime(testStep)
		require.Equal(t, isPartial, v.listEvents(EventStart)[0].Info.Properties.IsOrdered)
		require.Equal(t, isPartial, v.getReception().objectCount == 400, "the viewer has %d objects", v.getReception().objectCount)
	}
}
