package auth

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

func buildExpiringToken(subject, put string, lifetime time.Duration) string {
	return buildToken(fmt.Sprintf(`{"sub":%q,"put":%q,"exp":%d}`, subject, put, time.Now().Add(lifetime).Unix()))
}

func TestSessionEndsAtTheExpiryOfItsLastValidToken(t *testing.T) {
	for name, testCase := range map[string]struct {
		subject, put       string
		lifetime, expected time.Duration
		expectedErr        string
	}{
		"later":         {"alice", "a", time.Hour, time.Hour, ""},
		"wider":         {"alice", "", time.Hour, time.Hour, ""},
		"earlier":       {"alice", "a", time.Second, time.Second, ""},
		"narrower":      {"alice", "a/b", time.Hour, time.Minute, "grants less"},
		"other subject": {"bob", "a", time.Hour, time.Minute, `subject "bob", expected "alice"`},
		"expired":       {"alice", "a", -time.Hour, time.Minute, "expired"},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			authenticator, startTime, duration := NewAuthenticator(Policy{Keys: testKeys}, nil), time.Now(), make(chan time.Duration)
			grant, err := authenticator.AuthenticateURL("/", buildExpiringToken("alice", "a", time.Minute))
			require.NoError(t, err)
			grant.ScheduleExpiry(t.Context(), func() { duration <- time.Since(startTime) })
			if _, err = authenticator.RenewGrant(grant, buildExpiringToken(testCase.subject, testCase.put, testCase.lifetime)); testCase.expectedErr != "" {
				require.ErrorContains(t, err, testCase.expectedErr, name)
			}
			assert.Equal(t, testCase.expected, <-duration, name)
		})
	}
}

func TestRenewalWithAnEarlierExpiryReplacesTheKeyAndTheExpiry(t *testing.T) {
	for _, firstToken := range []func() string{
		func() string { return buildExpiringToken("", "a", 24*time.Hour) },
		func() string { return buildToken(`{"put":"a"}`) },
	} {
		bubble.RunTest(t, func(t *testing.T) {
			newSecret, expiry, expiryTimes := []byte(strings.Repeat("n", minSecretBytes)), time.Now().Add(time.Hour), make(chan time.Time)
			newKey := buildKey("", "", newSecret)
			authenticator := NewAuthenticator(Policy{Keys: KeySet{testKeys[0], newKey}}, nil)
			grant, err := authenticator.AuthenticateURL("/", firstToken())
			require.NoError(t, err)
			grant.ScheduleExpiry(t.Context(), func() { expiryTimes <- time.Now() })
			_, err = authenticator.RenewGrant(grant, signClaims(newSecret, `{"alg":"HS256"}`, fmt.Sprintf(`{"put":"a","exp":%d}`, expiry.Unix())))
			require.NoError(t, err)

			authenticator.ReplacePolicy(Policy{Keys: KeySet{newKey}})
			require.NoError(t, authenticator.CheckGrant(grant))
			assert.Equal(t, expiry, <-expiryTimes)
		})
	}
}

func TestRenewedGrantDependsOnTheNewKey(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		newSecret := []byte(strings.Repeat("n", minSecretBytes))
		newKey, hasExpired := buildKey("", "", newSecret), atomic.Bool{}
		authenticator := NewAuthenticator(Policy{Keys: KeySet{testKeys[0], newKey}, AnonymousGet: []string{""}}, nil)
		grant, err := authenticator.AuthenticateURL("/", buildExpiringToken("", "a", time.Minute))
		require.NoError(t, err)
		grant.ScheduleExpiry(t.Context(), func() { hasExpired.Store(true) })
		_, err = authenticator.RenewGrant(grant, signClaims(newSecret, `{"alg":"HS256"}`, `{"put":"a"}`))
		require.NoError(t, err)
		time.Sleep(time.Hour)
		assert.False(t, hasExpired.Load())

		anonymous, err := authenticator.AuthenticateURL("/", "")
		require.NoError(t, err)
		_, err = authenticator.RenewGrant(anonymous, buildToken(`{"get":"","put":""}`))
		require.ErrorContains(t, err, "began without a token")

		authenticator.ReplacePolicy(Policy{Keys: KeySet{newKey}})
		require.NoError(t, authenticator.CheckGrant(grant))
		authenticator.ReplacePolicy(Policy{Keys: testKeys})
		require.ErrorIs(t, authenticator.CheckGrant(grant), ErrUnauthenticated)
	})
}
