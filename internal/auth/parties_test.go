package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTokenForAnotherAudienceOrIssuerIsRefused(t *testing.T) {
	relayAudience, loginIssuer := TokenParties{Audiences: []string{"edge", "relay"}}, TokenParties{Issuers: []string{"login"}}
	for _, test := range []struct {
		parties               TokenParties
		claims, expectedError string
	}{
		{TokenParties{}, `"iss":"anyone"`, ""},
		{TokenParties{}, `"aud":"another-service"`, "aud is `\"another-service\"`, expected a value of token-audience"},
		{TokenParties{}, `"aud":["a","b"]`, "token-audience"},
		{TokenParties{}, `"aud":[]`, ""},
		{relayAudience, `"aud":[]`, "token-audience"},
		{TokenParties{}, `"aud":null`, ""},
		{relayAudience, `"aud":null`, "aud is `null`"},
		{TokenParties{}, `"aud":7`, "expected a string or a list of strings"},
		{relayAudience, `"aud":"relay"`, ""},
		{relayAudience, `"aud":["api","relay"]`, ""},
		{relayAudience, `"aud":"Relay"`, "token-audience"},
		{relayAudience, `"aud":"relay/"`, "token-audience"},
		{relayAudience, `"iss":"relay"`, "aud is absent"},
		{TokenParties{Audiences: []string{"relay", ""}}, `"iss":"anyone"`, ""},
		{loginIssuer, `"iss":"login"`, ""},
		{loginIssuer, `"iss":"other"`, "token-issuer"},
		{loginIssuer, `"iss":["login"]`, "expected a string"},
		{loginIssuer, `"sub":"login"`, "iss is absent"},
	} {
		if _, err := testKeys.VerifyToken(buildToken(`{"get":"",`+test.claims+`}`), test.parties, time.Now()); test.expectedError == "" {
			assert.NoError(t, err, test)
		} else {
			assert.ErrorContains(t, err, test.expectedError, test)
		}
	}
}

func TestChangedAudienceRevokesAGrantWhoseKeyIsUnchanged(t *testing.T) {
	authenticator := NewAuthenticator(Policy{Keys: testKeys, TokenParties: TokenParties{Audiences: []string{"old"}}}, nil)
	grant, err := authenticator.AuthenticateURL("/", buildToken(`{"get":"","aud":"old"}`))
	require.NoError(t, err)
	authenticator.ReplacePolicy(Policy{Keys: testKeys, TokenParties: TokenParties{Audiences: []string{"old", "new"}}})
	require.NoError(t, authenticator.CheckGrant(grant))
	authenticator.ReplacePolicy(Policy{Keys: testKeys, TokenParties: TokenParties{Audiences: []string{"new"}}})
	require.ErrorIs(t, authenticator.CheckGrant(grant), ErrUnauthenticated)
}

func TestTokenForAnotherPurposeIsRefused(t *testing.T) {
	for tokenType, isAccepted := range map[string]bool{
		`"JWT"`: true, `"jwt"`: true, `"at+JWT"`: true, `"application/at+jwt"`: true,
		`"secevent+jwt"`: false, `"dpop+jwt"`: false, `"logout+jwt"`: false, `""`: false, `["JWT"]`: false, `1`: false,
	} {
		token := signClaims(testSecret, `{"alg":"HS256","typ":`+tokenType+`}`, `{"get":""}`)
		if _, err := testKeys.VerifyToken(token, TokenParties{}, time.Now()); isAccepted {
			assert.NoError(t, err, tokenType)
		} else {
			assert.ErrorContains(t, err, "the token's typ is", tokenType)
		}
	}
}
