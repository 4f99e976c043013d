package media

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriterRejectsAnOversizedObjectAndContinues(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	require.ErrorIs(t, p.publisher.AppendObject(&Object{Payload: make([]byte, MaxObjectBytes+1)}), ErrObjectTooLarge)
	require.ErrorIs(t, p.publisher.AppendObject(&Object{Extensions: make([]byte, MaxExtensionBytes+1)}), ErrObjectTooLarge)
	p.publisher.writeObjects(1, MaxObjectBytes)
	p.publisher.completeAndExit(p.origin)
	require.ErrorIs(t, p.publisher.AppendObject(&Object{}), ErrLogEnded)
	require.Equal(t, makeReception(1, ResultComplete), p.viewer.getReception())
}

func TestInvalidMessageChangesNothing(t *testing.T) {
	publications := []Publication{{1, 1}}
	for name, message := range map[string]Message{
		"unknown query kind":  Query{ID: 1},
		"head of no log":      Query{ID: 1, Kind: QueryHead},
		"request for no log":  Request{Subscription: 1},
		"overlapping ranges":  Request{Subscription: 1, Log: 1, Ranges: RangeSet{allPositions, allPositions}},
		"too many ranges":     Unavailable{Ranges: make(RangeSet, MaxRanges+1)},
		"no publication":      Answer{Log: LogInfo{LogHeader: LogHeader{ID: 1}}},
		"negative age":        Offer{Log: LogInfo{LogHeader: LogHeader{ID: 1}, Publications: publications, Age: -1}},
		"head beyond a limit": Offer{Log: LogInfo{LogHeader: LogHeader{ID: 1}, Publications: publications, Head: Infinity}},
	} {
		relay := (&testMesh{TB: t}).addRelay()
		require.Error(t, relay.AddSession(SessionConfig{}).HandleMessage(message), name)
		require.Zero(t, relay.GetStatistics(), name)
	}
}

func drawPosition(random *rand.Rand) Position {
	numbers := []uint64{0, 0, 1, 2, 3, MaxNumber, MaxNumber + 1}
	return Position{numbers[random.IntN(len(numbers))], numbers[random.IntN(len(numbers))]}
}

func drawRange(random *rand.Rand) Range {
	if random.IntN(3) == 0 {
		return Range{drawPosition(random), Infinity}
	}
	return Range{drawPosition(random), drawPosition(random)}
}

// sendRandomInput passes a record or a message with small IDs, so that it often refers to existing state. Errors are expected.
func sendRandomInput(random *rand.Rand, session *Session, mayPublish bool) {
	drawID := func() uint64 { return 1 + random.Uint64N(3) }
	drawFlag := func() bool { return random.IntN(2) == 0 }
	publication, id, ranges := Publication{drawID(), drawID()}, SubscriptionID(drawID()), RangeSet{drawRange(random)}
	info := LogInfo{Publications: []Publication{publication}, Head: drawPosition(random), HasEnded: drawFlag(), IsStopped: drawFlag()}
	info.LogHeader = LogHeader{ID: LogID(drawID()), IsUnverified: drawFlag(), Properties: TrackProperties{IsOrdered: drawFlag()}}
	messages := []Message{
		Query{ID: QueryID(drawID()), Kind: QueryKind(drawID()), Track: testTrack, Publication: publication, Log: LogID(drawID() - 1)},
		Request{Subscription: id, Track: testTrack, Log: info.ID, Publication: publication, Ranges: ranges},
		Answer{Query: QueryID(drawID() * drawID()), Log: info}, Refusal{Query: QueryID(drawID()), IsAbsent: true},
		Cancel{Subscription: id}, Progress{id}, Unavailable{Subscription: id, Ranges: ranges, IsSkipped: drawFlag(), HasObject: drawFlag()},
		Unavailable{Subscription: id, HasObject: true}, Acknowledgement{Track: testTrack, Log: info.ID},
	}
	if mayPublish {
		messages = append(messages, Offer{testTrack, info, ranges})
	}
	_ = session.HandleMessage(messages[random.IntN(len(messages))])
	record := Record{Kind: RecordKind(drawID()), Range: ranges[0], Reason: EndReason(drawID() + 1), IsAssumed: drawFlag()}
	if record.Kind == RecordObject {
		record = MakeObjectRecord(record.Range.Start, &Object{})
	}
	_ = session.HandleRecord(id, record)
}

func TestArbitraryInputOfOneViewerDoesNotAffectAnother(t *testing.T) {
	for seed := range uint64(200) {
		random, p := rand.New(rand.NewPCG(seed, 0)), newIdlePath(t)
		p.edge.routes[2], p.edge.routes[3] = Route{}, Route{}
		session := p.edge.AddSession(SessionConfig{})
		for range 10 {
			sendRandomInput(random, session, false)
		}
		viewer := p.addEdgeViewer(ViewerConfig{})
		for range 50 {
			sendRandomInput(random, session, false)
			p.publisher.writeGroups(1, 10)
		}
		p.publisher.completeAndExit(p.origin)
		require.Equal(t, makeReception(100, ResultComplete), viewer.getReception(), "seed %d", seed)
	}
}

func TestArbitraryInputOfAnUpstreamLeavesNoState(t *testing.T) {
	for seed := range uint64(500) {
		random, m := rand.New(rand.NewPCG(seed, 0)), &testMesh{TB: t}
		relay := m.addNode(Config{RelayID: 1, MaxLogBytes: 4 * recordOverheadBytes})
		session := relay.AddSession(SessionConfig{})
		relay.defaultRoute = Route{Session: session}
		viewer := m.addViewer(relay, Publication{1, 1}, ViewerConfig{Preferences: Preferences{MaxLatency: time.Second}, ReplaysOpenGroups: true})
		for range 200 {
			if sendRandomInput(random, session, true); random.IntN(40) == 0 {
				viewer.SetAnnounced(Publication{1 + random.Uint64N(3), 1})
			}
			m.advanceTime(testStep)
		}
		session.Close(true)
		viewer.Close()
		for range 3 {
			m.runUntilIdle()
			m.now += Retention
		}
		m.runUntilIdle()
		statistics := relay.GetStatistics()
		statistics.EvictedBytes, statistics.SkippedGroupCount = 0, 0
		require.Zero(t, statistics, "seed %d", seed)
	}
}

func TestViewerWithBoundsBeyondTheLimitNeedsOnlyValidRanges(t *testing.T) {
	p := newTestPath(t, ViewerConfig{Start: Position{Group: 1, Index: math.MaxUint64}, HasStart: true})
	p.viewer.SetEnd(Position{Group: math.MaxUint64 - 1})
	p.publisher.writeGroups(3, 10)
	require.NotEmpty(t, p.viewer.listEvents(EventObject))
	require.NoError(t, validateRanges(p.viewer.cursors[0].pending))
}
