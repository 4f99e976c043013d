package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestClaimThatWouldWidenTheGrantIsRefusedByName(t *testing.T) {
	for claim, expected := range map[string]string{
		`"root":null`:             "root is `null`",
		`"root":["a"]`:            "root is `[\"a\"]`, expected a string",
		`"root":7`:                "root is `7`",
		`"Root":"a"`:              `"Root" is unknown, and resembles "root"`,
		`"root":"a","ROOT":"a/b"`: `"ROOT" is unknown`,
		`"root ":"a"`:             `"root " is unknown`,
		`"rot":"a"`:               `"rot" is unknown`,
		`"roto":"a"`:              `"roto" is unknown`,
		`"rooot":"a"`:             `"rooot" is unknown`,
		`"root_path":"a"`:         `"root_path" is unknown`,
		`"path":"a"`:              `"path" is unknown and restricts nothing: rename it to "root"`,
		`"validUntil":1`:          `rename it to "exp"`,
		`"valid_from":4102444800`: `rename it to "nbf"`,
		`"PUT":""`:                `resembles "put"`,
		`"Exp":1`:                 `resembles "exp"`,
		`"expiresAt":1`:           `resembles "exp"`,
		`"not_before":4102444800`: `resembles "nbf"`,
		`"exp": null `:            "exp is `null`",
		`"exp":"4102444800"`:      "exp is `\"4102444800\"`",
		`"exp":1800000000000`:     "exp is 1800000000000, expected a Unix time in seconds, not milliseconds",
		`"exp":1e300`:             "exp is 1e300",
		`"exp":-62135596800`:      "exp is -62135596800",
		`"nbf":null`:              "nbf is `null`",
		`"sub":7`:                 "sub is `7`",
		`"put":["a",null]`:        "put is `",
		`"publish":["a"]`:         "combined with publish",
	} {
		_, err := testKeys.VerifyToken(buildToken(`{"get":"",`+claim+`}`), TokenParties{}, time.Now())
		assert.ErrorContains(t, err, expected, claim)
	}
}

func TestClaimsOfMoqToolsAndOtherIssuersAreAccepted(t *testing.T) {
	for claims, expected := range map[string]Grant{
		`{"root":"r","publish":["a"],"subscribe":[""]}`:           {Root: "r", Put: []string{"a"}, Get: []string{""}},
		`{"publish":["a/b/**","c"],"subscribe":["**"],"jti":"1"}`: {Put: []string{"a/b", "c"}, Get: []string{""}},
		`{"subscribe":["a"],"push":["b"],"listen":["c"]}`:         {Get: []string{"a"}},
		`{"get":"a","exp":253402300799.0,"sub":null}`:             {Get: []string{"a"}, Expiry: time.Unix(maxUnixSeconds, 0)},
		`{"get":"a","path":"/login"}`:                             {Get: []string{"a"}},
		`{"get":"","root":"","path":"/login"}`:                    {Get: []string{""}},
		`{"get":"a","root":"r","room":"42"}`:                      {Root: "r", Get: []string{"a"}},

		`{"get":"a","iss":"i","iat":1,"azp":"z","scope":"s","role":"r","email":"e","env":1}`: {Get: []string{"a"}},
	} {
		actual, err := testKeys.VerifyToken(buildToken(claims), TokenParties{}, time.Now())
		assert.NoError(t, err, claims)
		assert.Equal(t, expected, actual, claims)
	}
}

func TestUnenforceablePublishClaimIsRefused(t *testing.T) {
	for _, value := range []string{`null`, `true`, `["*"]`, `["a/*/b"]`, `["**/a"]`, `["/**"]`, `["/"]`, `{"path":["a"],"rate":1000}`} {
		_, err := testKeys.VerifyToken(buildToken(`{"publish":`+value+`}`), TokenParties{}, time.Now())
		assert.ErrorContains(t, err, "invalid token claims: publish", value)
	}
}

// The upstream format, rs/moq-auth/src/wire.rs of moq-dev/moq, writes a prefix bare and also reads PREFIX/**.
func TestBareNameAndSubtreePatternGrantTheSamePrefix(t *testing.T) {
	for _, pattern := range []string{"a", "a/**"} {
		grant, err := testKeys.VerifyToken(buildToken(`{"publish":["`+pattern+`"]}`), TokenParties{}, time.Now())
		require.NoError(t, err)
		assert.True(t, grant.AllowsPut([]byte("a/b")))
		assert.False(t, grant.AllowsPut([]byte("ab")))
	}
}
