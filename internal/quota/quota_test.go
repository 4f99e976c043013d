package quota

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

var defaults = config.NewSettings().Limits

func openSession(t *testing.T, ledger *Ledger, credential string) *Session {
	session, refusal := ledger.OpenSession(credential)
	require.Nil(t, refusal)
	return session
}

// publishNames starts up to nameCount names at the allowed rate, and takes their records from freeRecordCount.
func publishNames(session *Session, nameCount, nameBytes int, freeRecordCount *int) (startCount int, reason Reason) {
	table := TableUsage{Capacity: defaults.MaxBroadcasts, FreeCount: *freeRecordCount, RelayCount: 1}
	defer func() { *freeRecordCount = table.FreeCount }()
	return publishToTable(session, nameCount, nameBytes, &table)
}

func publishToTable(session *Session, nameCount, nameBytes int, table *TableUsage) (startCount int, reason Reason) {
	for startCount < nameCount && reason == "" {
		batch := session.StartBatch(*table)
		for ; startCount < nameCount && !batch.IsFull(); startCount++ {
			batch.MessageCount++
			if refusal := batch.AcquireBroadcast(nameBytes); refusal != nil {
				reason = refusal.Reason
				break
			}
			table.FreeCount--
		}
		time.Sleep(batch.ReserveRate())
	}
	return startCount, reason
}

func TestDefaultsBoundNamesAndTheirBytesPerSessionAndCredential(t *testing.T) {
	type result struct {
		startCount int
		reason     Reason
	}
	for nameBytes, expected := range map[int][]result{
		100:  {{200_000, "max-session-broadcasts"}, {200_000, "max-session-broadcasts"}, {0, "credential-publish-factor"}},
		1024: {{24_576, "max-session-name-mib"}, {24_576, "max-session-name-mib"}, {0, "credential-publish-factor"}},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			ledger, freeRecordCount := NewLedger(defaults), defaults.MaxBroadcasts
			actual := make([]result, len(expected))
			for index := range actual {
				actual[index].startCount, actual[index].reason = publishNames(openSession(t, ledger, "a"), math.MaxInt, nameBytes, &freeRecordCount)
			}
			assert.Equal(t, expected, actual)
			_, reason := publishNames(openSession(t, ledger, "b"), 1, nameBytes, &freeRecordCount)
			assert.Empty(t, reason)
		})
	}
}

func TestReconnectionGainsNoNewBurst(t *testing.T) {
	for nameBytes, expectedSeconds := range map[int]float64{10: 40, 1024: 30} {
		bubble.RunTest(t, func(t *testing.T) {
			ledger, startTime := NewLedger(defaults), time.Now()
			for range 12 { // What exceeds the credential's burst runs at its rate.
				session, freeRecordCount := openSession(t, ledger, "a"), math.MaxInt32
				publishNames(session, min(100_000, 12<<20/nameBytes), nameBytes, &freeRecordCount)
				session.Close()
			}
			assert.InDelta(t, expectedSeconds, time.Since(startTime).Seconds(), 0.01)
			time.Sleep(time.Minute)
			synctest.Wait()
			ledger.mutex.Lock()
			defer ledger.mutex.Unlock()
			assert.Empty(t, ledger.credentials)
		})
	}
}

func TestMoveOfAllThatACredentialMayHoldDoesNotWait(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		ledger := NewLedger(defaults)
		for range defaults.CredentialPublishFactor {
			session := openSession(t, ledger, "a")
			for range defaults.MaxSessionNameMiB << 10 {
				batch := session.StartBatch(TableUsage{})
				batch.MessageCount++
				require.Nil(t, batch.AcquireTakeover(1024))
				require.Zero(t, batch.ReserveRate())
			}
		}
	})
}

func TestCloseReleasesEverythingOnce(t *testing.T) {
	limits := defaults
	limits.MaxCredentialSubscriptions = 2
	ledger := NewLedger(limits)
	first, second := openSession(t, ledger, "a"), openSession(t, ledger, "a")
	require.Nil(t, first.Acquire(Subscriptions, 2))
	assert.EqualError(t, second.Acquire(Subscriptions, 1), "the limit is 2 subscriptions per credential (max-credential-subscriptions)")
	first.Close()
	first.Release(Subscriptions, 2)
	assert.Nil(t, second.Acquire(Subscriptions, 2))
	assert.NotNil(t, second.Acquire(Subscriptions, 1))
}

func TestSessionWithinTheLimitDoesNotBecomeExcess(t *testing.T) {
	limits := defaults
	limits.MaxCredentialSessions = 1
	ledger := NewLedger(limits)
	admitted, excess := openSession(t, ledger, "a"), ledger.OpenExcessSession("a")
	assert.False(t, admitted.IsExcess())
	assert.True(t, excess.IsExcess())
	assert.NotNil(t, excess.CloseIfExcess())
}

func TestLargestSettingsDoNotOverflow(t *testing.T) {
	limits := defaults
	limits.MaxSessionBroadcasts, limits.MaxSessionNameMiB, limits.MaxSessionAnnounceKiB, limits.CredentialPublishFactor = math.MaxInt, math.MaxInt, math.MaxInt, math.MaxInt
	startCount, _ := publishNames(openSession(t, NewLedger(limits), "a"), 100, 1024, new(1000))
	assert.Equal(t, 100, startCount)
}

func TestEveryRefusalIsCountedAndFewAreLogged(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		ledger, logCount := NewLedger(defaults), 0
		for range 1000 {
			if ledger.CountRefusal(ReasonHandshakes) {
				logCount++
			}
		}
		assert.Equal(t, logBurst, logCount)
		assert.EqualValues(t, 1000, ledger.GetRefusalCounts()["handshake-limit"])
		assert.True(t, ledger.CountRefusal(ReasonUnauthorized))
	})
}
