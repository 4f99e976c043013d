package auth

import (
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func loadKeyText(t *testing.T, content string) (KeySet, error) {
	path := filepath.Join(t.TempDir(), "key.jwk")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	keys, _, err := LoadKeys([]string{path}, OperationVerify)
	return keys, err
}

func TestEachAlgorithmVerifiesThroughAKeyFileUntilExpiry(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	expected := Grant{Subject: "alice", Root: "rooms", Put: []string{""}, Get: []string{"a", "b"}, Expiry: now.Add(time.Hour)}
	for _, algorithm := range signatureAlgorithms {
		t.Run(string(algorithm), func(t *testing.T) {
			key, err := GenerateKey(string(algorithm))
			require.NoError(t, err)
			encoded, err := json.Marshal(key)
			require.NoError(t, err)
			keys, err := loadKeyText(t, "\ufeff\r\n"+string(encoded)+"\r\n\r\n")
			require.NoError(t, err)
			token, err := IssueToken(keys[0], expected, "", "", now)
			require.NoError(t, err)

			actual, err := keys.VerifyToken(token, TokenParties{}, expected.Expiry.Add(-time.Millisecond))
			require.NoError(t, err)
			assert.Equal(t, expected, actual)
			_, err = keys.VerifyToken(token, TokenParties{}, expected.Expiry)
			assert.ErrorContains(t, err, "expired")
		})
	}
}

func TestKeyIsSelectedByIDAndAlgorithm(t *testing.T) {
	edwardsKey, err := GenerateKey("EdDSA")
	require.NoError(t, err)
	publicKey := edwardsKey.Public()
	publicKey.KeyID, publicKey.Algorithm = "public", ""
	otherSecret := []byte(strings.Repeat("o", minSecretBytes))
	keys := KeySet{buildKey("old", "", otherSecret), buildKey("new", "", testSecret), buildKey("long", "HS512", testSecret), publicKey}
	const claims = `{"get":""}`
	for token, expectedError := range map[string]string{
		signClaims(testSecret, `{"alg":"HS256","kid":"new"}`, claims):                           "",
		signClaims(testSecret, `{"alg":"HS256"}`, claims):                                       "",
		signClaims(testSecret, `{"alg":"HS256","kid":"old"}`, claims):                           "signature is invalid",
		signClaims(testSecret, `{"alg":"HS256","kid":"absent"}`, claims):                        `no token key has the ID "absent"`,
		signClaims(testSecret, `{"alg":"HS256","kid":"long"}`, claims):                          "the algorithm HS256",
		signClaims(publicKey.Key.(ed25519.PublicKey), `{"alg":"HS256","kid":"public"}`, claims): "signature is invalid",
		signClaims(testSecret, `{"alg":"none"}`, claims):                                        "not a JWT",
		strings.Repeat("a", MaxTokenBytes+1):                                                    "the limit is 16384",
	} {
		if _, err := keys.VerifyToken(token, TokenParties{}, time.Now()); expectedError == "" {
			assert.NoError(t, err)
		} else {
			assert.ErrorContains(t, err, expectedError)
		}
	}
	_, err = IssueToken(edwardsKey.Public(), Grant{}, "", "", time.Now())
	assert.ErrorContains(t, err, "cannot sign")
}

func TestLoadKeysReadsSetsAndRefusesUnusableFiles(t *testing.T) {
	secret := strings.Repeat("A", 43)
	keys, err := loadKeyText(t, `{"keys":[{"kty":"oct","kid":"a","k":"`+secret+`"},{"kty":"oct","use":"enc","k":"`+secret+`"}]}`)
	require.NoError(t, err)
	require.Len(t, keys, 1)
	assert.Equal(t, "a", keys[0].KeyID)
	keys, err = loadKeyText(t, `{"keys":[]}`) // A reload must be able to revoke the last key.
	require.NoError(t, err)
	assert.Empty(t, keys)

	for content, expectedError := range map[string]string{
		"":                           "expected a JWK or JWK set",
		"-----BEGIN PUBLIC KEY-----": "expected a JWK or JWK set",
		`{}`:                         "expected a JWK or JWK set",
		`{"keys":[{"kty":"oct"}]}`:   "no signature key",
		`{"kty":"oct","k":"AAAA"}`:   "has 3 bytes, the minimum is 32",
	} {
		_, err := loadKeyText(t, content)
		assert.ErrorContains(t, err, expectedError, content)
	}
}

func TestAmbiguousTokensAreRefused(t *testing.T) {
	for name, token := range map[string]string{
		"unknown critical header": signClaims(testSecret, `{"alg":"HS256","crit":["x"],"x":1}`, `{"get":""}`),
		"repeated header":         signClaims(testSecret, `{"alg":"none","alg":"HS256"}`, `{"get":""}`),
		"repeated claim":          signClaims(testSecret, `{"alg":"HS256"}`, `{"get":"a","get":""}`),
		"exp of 0":                signClaims(testSecret, `{"alg":"HS256"}`, `{"get":"","exp":0}`),
		"exp as a string":         signClaims(testSecret, `{"alg":"HS256"}`, `{"get":"","exp":"9999999999"}`),
		"exp of null":             signClaims(testSecret, `{"alg":"HS256"}`, `{"get":"","exp":null}`),
		"data after the claims":   signClaims(testSecret, `{"alg":"HS256"}`, `{"get":""}{}`),
	} {
		_, err := testKeys.VerifyToken(token, TokenParties{}, time.Now())
		assert.Error(t, err, name)
	}
}
