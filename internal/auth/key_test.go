package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSecretMustBeAsLongAsItsHash(t *testing.T) {
	for algorithm, minBytes := range map[string]int{"HS256": 32, "HS384": 48, "HS512": 64} {
		parseSecret := func(byteCount int) error {
			secret := base64.RawURLEncoding.EncodeToString(make([]byte, byteCount))
			_, _, err := ParseKeys(fmt.Appendf(nil, `{"kty":"oct","alg":%q,"k":%q}`, algorithm, secret), OperationVerify)
			return err
		}
		require.NoError(t, parseSecret(minBytes))
		require.ErrorContains(t, parseSecret(minBytes-1), fmt.Sprint("the minimum is ", minBytes))
	}
}

// encodeTestKey returns testSecret as a JWK that begins with members.
func encodeTestKey(members string) []byte {
	return fmt.Appendf(nil, `{%s"alg":"HS256","k":%q}`, members, base64.RawURLEncoding.EncodeToString(testSecret))
}

func TestKeyFileMayBeBase64URL(t *testing.T) {
	for _, members := range []string{`"kty":"oct","key_ops":["sign","verify"],`, ""} {
		for _, encoding := range []*base64.Encoding{base64.RawURLEncoding, base64.URLEncoding} {
			keys, err := loadKeyText(t, "\ufeff"+encoding.EncodeToString(encodeTestKey(members))+"\r\n\r\n")
			require.NoError(t, err)
			_, err = keys.VerifyToken(buildToken(`{"get":""}`), TokenParties{}, time.Now())
			assert.NoError(t, err)
		}
	}
}

func TestScopeLimitsWhatAKeyVerifiesAndSigns(t *testing.T) {
	for _, scope := range []string{`{"root":"a","put":["live"],"get":[""]}`, `{"publish":["a/live/**"],"subscribe":["a"],"push":[""]}`} {
		keys, _, err := ParseKeys(fmt.Appendf(nil, `{"keys":[%s]}`, encodeTestKey(`"scope":`+scope+",")), OperationVerify)
		require.NoError(t, err)
		for claims, isAllowed := range map[string]bool{
			`{"root":"a/live","put":"","get":"x"}`: true, `{"publish":["a/live/1"],"subscribe":["a"]}`: true,
			`{"root":"b","get":""}`: false, `{"get":""}`: false, `{"root":"a","put":""}`: false,
			`{"put":"a/lively"}`: false, `{"get":["a","b"]}`: false,
		} {
			if _, err := keys.VerifyToken(buildToken(claims), TokenParties{}, time.Now()); isAllowed {
				assert.NoError(t, err, claims)
			} else {
				assert.ErrorContains(t, err, "more than the scope", claims)
			}
		}
		_, err = IssueToken(keys[0], NewGrant("b", nil, []string{""}), "", "", time.Now())
		assert.ErrorContains(t, err, "more than the scope")
	}
}

func TestKeyWithInvalidScopeIsRefused(t *testing.T) {
	for members, expected := range map[string]string{
		`"scope":null,`: "scope is `null`", `"scope":"a",`: "expected an object", `"scopes":{"root":"a"},`: `resembles "scope"`,
		`"scope":{"Root":"a","get":[""]},`: `the member "Root"`, `"scope":{"root":null,"get":[""]},`: "root is `null`",
		`"scope":{},"scope":{"get":[""]},`: "duplicate",
	} {
		_, _, err := ParseKeys(encodeTestKey(members), OperationVerify)
		assert.ErrorContains(t, err, expected, members)
	}
}

func TestUnusableKeyIsSkippedInASetAndRefusedAlone(t *testing.T) {
	for unusableKey, expectedReason := range map[string]string{
		string(encodeTestKey(`"key_ops":["encrypt"],`)):                 "key_ops is",
		string(encodeTestKey(`"key_ops":["sign"],`)):                    `expected a list with "verify"`,
		string(encodeTestKey(`"key_ops":[],`)):                          "key_ops is",
		string(encodeTestKey(`"key_ops":"verify",`)):                    "key_ops is",
		string(encodeTestKey(`"use":"tls",`)):                           "use is",
		`{"kty":"OKP","crv":"X25519","use":"enc","kid":"x","x":"AAAA"}`: "(kid is `\"x\"`): use is",
		`{"kty":"OKP","crv":"Ed448","x":"AAAA"}`:                        "unsupported key type",
		`{"kty":"EC","crv":"secp256k1","x":"AAAA","y":"AAAA"}`:          "unsupported key type",
		`{"kty":"AKP","alg":"ML-DSA-44","pub":"AAAA"}`:                  "unsupported key type",
		`{"kty":"RSA","alg":"RSA-OAEP","n":"AQAB","e":"AQAB"}`:          `alg is "RSA-OAEP"`,
		`{"kty":"RSA","n":"AQAB","e":"AQAB"}`:                           "the minimum is 2048",
	} {
		keys, skipReasons, err := ParseKeys(fmt.Appendf(nil, `{"keys":[%s,%s]}`, unusableKey, encodeTestKey(`"use":null,"key_ops":null,`)), OperationVerify)
		require.NoError(t, err, unusableKey)
		assert.Len(t, keys, 1, unusableKey)
		assert.ErrorContains(t, errors.Join(skipReasons...), expectedReason, unusableKey)
		_, _, err = ParseKeys([]byte(unusableKey), OperationVerify)
		assert.ErrorContains(t, err, expectedReason, unusableKey)
	}
}

func TestEd25519IsAnotherNameOfEdDSA(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	encode := base64.RawURLEncoding.EncodeToString
	for _, keyAlgorithm := range []string{"", "EdDSA", "Ed25519"} {
		keys, err := loadKeyText(t, fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","alg":%q,"x":%q}`, keyAlgorithm, encode(publicKey)))
		require.NoError(t, err)
		for tokenAlgorithm, isAccepted := range map[string]bool{"EdDSA": true, "Ed25519": true, "ES256": false} {
			input := encode(fmt.Appendf(nil, `{"alg":%q}`, tokenAlgorithm)) + "." + encode([]byte(`{"get":""}`))
			_, err := keys.VerifyToken(input+"."+encode(ed25519.Sign(privateKey, []byte(input))), TokenParties{}, time.Now())
			assert.Equal(t, isAccepted, err == nil, "key %q, token %q: %v", keyAlgorithm, tokenAlgorithm, err)
			_, err = keys.VerifyToken(input+"."+encode(ed25519.Sign(privateKey, nil)), TokenParties{}, time.Now())
			assert.Error(t, err)
		}
	}
}
