package auth

import (
	"encoding/base64"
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
			_, err := parseKeys(fmt.Appendf(nil, `{"kty":"oct","alg":%q,"k":%q}`, algorithm, secret))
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
			_, err = keys.VerifyToken(buildToken(`{"get":""}`), time.Now())
			assert.NoError(t, err)
		}
	}
}

func TestScopeLimitsWhatAKeyVerifiesAndSigns(t *testing.T) {
	for _, scope := range []string{`{"root":"a","put":["live"],"get":[""]}`, `{"publish":["a/live/**"],"subscribe":["a"],"push":[""]}`} {
		keys, err := parseKeys(fmt.Appendf(nil, `{"keys":[%s]}`, encodeTestKey(`"scope":`+scope+",")))
		require.NoError(t, err)
		for claims, isAllowed := range map[string]bool{
			`{"root":"a/live","put":"","get":"x"}`: true, `{"publish":["a/live/1"],"subscribe":["a"]}`: true,
			`{"root":"b","get":""}`: false, `{"get":""}`: false, `{"root":"a","put":""}`: false,
			`{"put":"a/lively"}`: false, `{"get":["a","b"]}`: false,
		} {
			if _, err := keys.VerifyToken(buildToken(claims), time.Now()); isAllowed {
				assert.NoError(t, err, claims)
			} else {
				assert.ErrorContains(t, err, "more than the scope", claims)
			}
		}
		_, err = IssueToken(keys[0], NewGrant("b", nil, []string{""}), time.Now())
		assert.ErrorContains(t, err, "more than the scope")
	}
}

func TestKeyWithInvalidScopeIsRefused(t *testing.T) {
	for members, expected := range map[string]string{
		`"scope":null,`: "scope is `null`", `"scope":"a",`: "expected an object", `"scopes":{"root":"a"},`: `resembles "scope"`,
		`"scope":{"Root":"a","get":[""]},`: `the member "Root"`, `"scope":{"root":null,"get":[""]},`: "root is `null`",
		`"scope":{},"scope":{"get":[""]},`: "duplicate",
	} {
		_, err := parseKeys(encodeTestKey(members))
		assert.ErrorContains(t, err, expected, members)
	}
}
