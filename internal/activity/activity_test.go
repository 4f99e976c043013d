package activity

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type reportList []Report

func (l *reportList) HandleOverflow(report Report) { *l = append(*l, report) }

func TestLongSessionReportsEachNameAndByteOnce(t *testing.T) {
	const nameCount = 5000
	var reports reportList
	session := &Session{Owner: &reports, Archive: &Archive{}}
	session.AddSubscriptions("kept", 1)
	keptCounter := session.GetByteCounter("kept")
	for index := range nameCount {
		name := fmt.Sprint(index)
		session.AddSubscriptions(name, 1)
		session.GetByteCounter(name).Add(3)
		keptCounter.Add(1)
		session.AddSubscriptions(name, -1)
		session.RecordPublication([]byte(name))
		session.RecordWatch(name)
		session.RecordRefusal(RequestWatch, strings.Repeat("x", 5000), name)
		require.LessOrEqual(t, len(session.usages)+len(session.published), 2*maxFinishedNames+1)
	}
	last, totalBytes := session.FinishSession()
	require.EqualValues(t, 4*nameCount, totalBytes)
	require.Equal(t, Usage{Name: "kept", Bytes: nameCount}, last.Subscribed[0])
	require.Len(t, last.Watched, maxWatches)
	require.Equal(t, fmt.Sprint(nameCount-1), last.Refusals[maxRefusals-1].Reason)
	var publishedCount, usageCount int
	for _, report := range append(reports, last) {
		publishedCount, usageCount = publishedCount+len(report.Published), usageCount+len(report.Subscribed)
	}
	require.Equal(t, []int{nameCount, nameCount + 1}, []int{publishedCount, usageCount})
	session.VisitUsages(func(Usage) { t.Error("a finished session has a usage") })
}

func TestAudienceBuilderCountsASessionOncePerGroup(t *testing.T) {
	var archive Archive
	archive.addUsages(nil, []Usage{{Name: "a/1", Bytes: 100}, {Name: "ab/1", Bytes: 1000}}, time.Now())
	sessions := []*Session{{}, {}}
	for index, names := range [][]string{{"a/1", "a/1", "a/2"}, {"a/2"}} {
		for _, name := range names {
			sessions[index].AddSubscriptions(name, 1)
			sessions[index].GetByteCounter(name).Add(1)
		}
	}
	countAudience := func(query AudienceQuery, age time.Duration) Audience {
		archive.periods[0].startTime = time.Now().Add(-age)
		builder := NewAudienceBuilder(query, &archive)
		for _, session := range sessions {
			builder.AddSession(session)
		}
		return builder.BuildAudience()
	}
	require.Equal(t, Audience{Total: Group{"a", 2, 4, 104}, Groups: []Group{{"a/1", 1, 2, 102}, {"a/2", 2, 2, 2}}}, countAudience(AudienceQuery{Prefix: "a"}, 0))
	require.Equal(t, []Group{{"a", 2, 4, 104}, {"ab", 0, 0, 1000}}, countAudience(AudienceQuery{Depth: 1}, Retention).Groups)
	require.Equal(t, Group{"", 2, 4, 4}, countAudience(AudienceQuery{}, Retention+periodDuration).Total)
}

func TestArchiveReportsTheBytesBeyondItsMemory(t *testing.T) {
	const nameCount = 50_000
	var archive Archive
	for index := range nameCount {
		archive.addUsages(nil, []Usage{{Name: fmt.Sprint(index), Bytes: 1}}, time.Now())
	}
	audience := NewAudienceBuilder(AudienceQuery{}, &archive).BuildAudience()
	require.Less(t, len(audience.Groups), maxPeriodBytes/nameOverheadBytes)
	require.EqualValues(t, nameCount, audience.Total.Bytes+audience.UnattributedBytes)
}

func TestHistoryIsBoundedInLengthAndAge(t *testing.T) {
	var history History
	history.AddEntry("first", HistoryEntry{ID: 1})
	history.AddEntry("first", HistoryEntry{ID: 2, EndedAt: time.Minute})
	require.Len(t, history.ListEntries("first", Retention, 10), 2)
	require.Equal(t, []HistoryEntry{{ID: 2, EndedAt: time.Minute}}, history.ListEntries("first", Retention+1, 10))
	for range MaxHistoryLength {
		history.AddEntry("other", HistoryEntry{EndedAt: time.Minute})
	}
	require.Empty(t, history.ListEntries("first", time.Minute, 10))
	require.Len(t, history.ListEntries("other", time.Minute, 10), 10)
	history.DropOldEntries(2 * Retention)
	require.Empty(t, history.chunks)
}

func TestAudienceCountsASessionThatEndsDuringTheQueryOnce(t *testing.T) {
	for finishIndex := range 4 {
		session := &Session{Archive: &Archive{}}
		session.AddSubscriptions("x", 1)
		session.GetByteCounter("x").Add(7)
		require.Equal(t, []Usage{{Name: "x", Bytes: 7}}, session.TakeUnloggedUsage())
		var builder *AudienceBuilder
		var audience Audience
		for index, runStep := range []func(){
			func() { builder = NewAudienceBuilder(AudienceQuery{}, session.Archive) },
			func() { builder.AddSession(session) },
			func() { audience = builder.BuildAudience() },
		} {
			if index == finishIndex {
				session.FinishSession()
			}
			runStep()
		}
		require.EqualValues(t, 7, audience.Total.Bytes, "the session ends before step %d", finishIndex)
		require.Empty(t, session.Archive.builders)
	}
}
