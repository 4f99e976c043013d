package external

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var foreignHops = []uint64{9, externalID}

// querySession answers the queries for names. Its answer to a table query has getPause(index) before each name.
type querySession struct {
	blockedSession
	names                           []string
	getPause                        func(index int) time.Duration
	nameQueryCount, tableQueryCount atomic.Int64
	successors                      sync.Map // From a name to the hops that replace foreignHops.
}

type queryStream struct {
	transport.Stream
	session *querySession
	reader  *io.PipeReader
	writer  *io.PipeWriter
}

func (s *querySession) OpenStream(context.Context) (transport.Stream, error) {
	reader, writer := io.Pipe()
	return &queryStream{session: s, reader: reader, writer: writer}, nil
}

func (s *querySession) getHops(name string) []uint64 {
	if hops, isReplaced := s.successors.Load(name); isReplaced {
		return hops.([]uint64)
	}
	return foreignHops
}

func (s *querySession) writeAnswer(output io.Writer, prefix string) {
	if prefix != "" {
		s.nameQueryCount.Add(1)
		_, _ = output.Write(v1.AppendAnnounce(nil, true, nil, s.getHops(prefix)))
		return
	}
	s.tableQueryCount.Add(1)
	for index, name := range s.names {
		time.Sleep(s.getPause(index))
		if _, err := output.Write(v1.AppendAnnounce(nil, true, []byte(name), s.getHops(name))); err != nil {
			return
		}
	}
}

func (s *queryStream) Write(data []byte) (int, error) {
	request, err := v1.ReadMessage(bytes.NewReader(data[1:]), v1.ParseAnnounceRequest)
	go s.session.writeAnswer(s.writer, request.Prefix)
	return len(data), err
}

func (s *queryStream) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }
func (s *queryStream) CancelRead(transport.ErrorCode)  { _ = s.reader.Close() }
func (*queryStream) CancelWrite(transport.ErrorCode)   {}
func (*queryStream) SetPriority(transport.Priority)    {}

// nodeLocker sets the node's time at each Lock.
type nodeLocker struct {
	sync.Mutex
	node      *node.Node
	startTime time.Time
}

func (l *nodeLocker) Lock() {
	l.Mutex.Lock()
	l.node.Advance(time.Second + time.Since(l.startTime))
}

// queryFixture is a link in virtual time whose external relay has 100 foreign names more than bulkThreshold.
type queryFixture struct {
	*Link
	session *querySession
}

func runWithQueryFixture(t *testing.T, getPause func(index int) time.Duration, test func(*testing.T, queryFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := node.New(node.Config{RelayID: receiverID, OnRouteChange: func(string) {}}, time.Second)
		session := &querySession{names: nodetest.GenerateNames(0, bulkThreshold+100), getPause: getPause}
		l := NewLinkLocked(Config{
			Session: session, PeerID: externalID, Table: n.Table, Announcer: n.Announcer, IdleTimeout: maxShortIdleTimeout,
			Locker: &nodeLocker{node: n, startTime: time.Now()}, MaxAnnouncements: len(session.names),
		})
		defer time.Sleep(time.Minute) // The pending answers finish their pauses.
		defer l.runUnderLock(l.CloseLocked)
		test(t, queryFixture{l, session})
	})
}

func (f queryFixture) announceNames(names []string) {
	f.runUnderLock(func() {
		for _, name := range names {
			f.handleAnnounceLocked(v1.Announce{Active: true, Suffix: []byte(name), Hops: foreignHops})
		}
	})
}

// advanceTime returns the number of claims after duration.
func (f queryFixture) advanceTime(duration time.Duration) (claimCount int) {
	for range duration / proofInterval {
		time.Sleep(proofInterval)
		synctest.Wait()
		f.runUnderLock(func() {
			f.applyProofsLocked()
			f.reviewBulkVerifiersLocked()
			f.Table.Review()
			claimCount = f.peer.CountClaims().Received
		})
	}
	return claimCount
}

func pauseAtIndex(pausedIndex int, pause time.Duration) func(int) time.Duration {
	return func(index int) time.Duration {
		if index == pausedIndex {
			return pause
		}
		return 0
	}
}

func TestTableQueryOutlastsAPauseInItsAnswer(t *testing.T) {
	runWithQueryFixture(t, pauseAtIndex(bulkThreshold+50, 400*time.Millisecond), func(t *testing.T, f queryFixture) {
		f.announceNames(f.session.names)
		require.Equal(t, len(f.session.names), f.advanceTime(2*time.Second))
	})
}

func TestTableQueryConfirmsNamesThatWereAnnouncedAfterItsRequest(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	runWithQueryFixture(t, pauseAtIndex(0, roundTrip), func(t *testing.T, f queryFixture) {
		f.announceNames(f.session.names[:bulkThreshold+1])
		f.advanceTime(2 * time.Second)
		for queryCount := f.session.tableQueryCount.Load(); f.session.tableQueryCount.Load() == queryCount; {
			f.advanceTime(proofInterval)
		}
		f.announceNames(f.session.names[bulkThreshold+1:])
		require.Equal(t, len(f.session.names), f.advanceTime(roundTrip))
	})
}

func TestTableQueriesReplaceTheNameQueriesOfTheirChain(t *testing.T) {
	runWithQueryFixture(t, pauseAtIndex(0, 0), func(t *testing.T, f queryFixture) {
		f.announceNames(f.session.names)
		f.advanceTime(time.Second)
		f.session.nameQueryCount.Store(0)
		require.Equal(t, len(f.session.names), f.advanceTime(5*time.Second))
		require.Zero(t, f.session.nameQueryCount.Load())

		f.runUnderLock(func() {
			for _, name := range f.session.names[bulkThreshold:] {
				f.handleAnnounceLocked(v1.Announce{Suffix: []byte(name)})
			}
		})
		require.Equal(t, bulkThreshold, f.advanceTime(maxQueryInterval))
		require.GreaterOrEqual(t, f.session.nameQueryCount.Load(), int64(bulkThreshold))
	})
}

func TestNameQueriesPauseBeforeTheFirstAnswerToATableQuery(t *testing.T) {
	runWithQueryFixture(t, pauseAtIndex(0, time.Second), func(t *testing.T, f queryFixture) {
		f.announceNames(f.session.names)
		f.advanceTime(900 * time.Millisecond)
		require.EqualValues(t, bulkThreshold, f.session.nameQueryCount.Load())
	})
}

func TestNameQueriesContinueBesideTableQueriesOnALongPath(t *testing.T) {
	for name, lengthenPath := range map[string]func(*Link){
		"external link": func(l *Link) { l.RoundTrip = minQueryInterval },
		"mesh":          func(l *Link) { l.hasLongPath = true },
	} {
		t.Run(name, func(t *testing.T) {
			runWithQueryFixture(t, pauseAtIndex(0, 0), func(t *testing.T, f queryFixture) {
				lengthenPath(f.Link)
				f.announceNames(f.session.names)
				f.advanceTime(time.Second)
				require.GreaterOrEqual(t, f.session.nameQueryCount.Load(), int64(3*bulkThreshold))
			})
		})
	}
}

func TestTableQueryThatShowsAnotherPublisherCausesANameQuery(t *testing.T) {
	const successorID = 10
	runWithQueryFixture(t, pauseAtIndex(0, 0), func(t *testing.T, f queryFixture) {
		f.announceNames(f.session.names)
		f.advanceTime(time.Second)
		f.session.successors.Store(f.session.names[0], []uint64{successorID, externalID})
		f.advanceTime(maxQueryInterval + minQueryInterval)
		f.runUnderLock(func() { require.EqualValues(t, successorID, f.broadcasts[f.session.names[0]].hint.publication) })
	})
}

func TestSlowAnswersToTableQueriesDoNotOverlap(t *testing.T) {
	runWithQueryFixture(t, func(int) time.Duration { return time.Millisecond }, func(t *testing.T, f queryFixture) {
		f.announceNames(f.session.names)
		f.advanceTime(time.Duration(len(f.session.names)) * time.Millisecond)
		require.EqualValues(t, 1, f.session.tableQueryCount.Load())
		require.Equal(t, len(f.session.names), f.advanceTime(5*time.Second))
	})
}

func countSingleVerifiersAfterFirstRefusal() (count int) {
	l := newBlockedLink(node.New(node.Config{RelayID: receiverID, OnRouteChange: func(string) {}}, time.Second))
	l.bulk.responders[originID] = bulkResponder{refusalCount: 1}
	l.runUnderLock(func() {
		defer l.CloseLocked()
		for _, name := range nodetest.GenerateNames(0, 3*bulkThreshold) {
			l.handleAnnounceLocked(v1.Announce{Active: true, Suffix: []byte(name), Hops: []uint64{9, meshMarker, originID, l.PeerID}})
		}
		count = l.countSingleVerifiersLocked()
	})
	return count
}

func TestFirstRefusalOfATableTrackAllowsFurtherProofTracks(t *testing.T) {
	require.Equal(t, 2*bulkThreshold, countSingleVerifiersAfterFirstRefusal())
}

// Its announcement and its confirmation each take 1.7 s, as those of 5,000 names do at 1 Mbit/s.
func TestForeignTableThatFillsASlowLinkStartsInTime(t *testing.T) {
	const batchSize, batchDuration, startLimit = 32, proofInterval, 3 * time.Second
	runWithQueryFixture(t, func(int) time.Duration { return batchDuration / batchSize }, func(t *testing.T, f queryFixture) {
		startTime := time.Now()
		for batch := range slices.Chunk(f.session.names, batchSize) {
			f.announceNames(batch)
			f.advanceTime(batchDuration)
		}
		var violation error
		if claimCount := f.advanceTime(startLimit - time.Since(startTime)); claimCount < len(f.session.names) {
			violation = fmt.Errorf("%d of %d names have a claim after %s", claimCount, len(f.session.names), startLimit)
		}
		require.Equal(t, len(f.session.names), f.advanceTime(startLimit))
		testsupport.ExpectFailure(t, violation)
	})
}

// Each refusal takes a round trip to the responder.
func TestAllNamesOfAnEarlierReleaseAreVerifiedAfterItsFirstRefusal(t *testing.T) {
	var violation error
	if count := countSingleVerifiersAfterFirstRefusal(); count < 3*bulkThreshold {
		violation = fmt.Errorf("%d of %d names have a proof track", count, 3*bulkThreshold)
	}
	testsupport.ExpectFailure(t, violation)
}
