package auth

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json"

	"github.com/relaymesh/relaymesh/internal/textfile"
)

const (
	minSecretBytes = 32
	minRSABits     = 2048
)

var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.HS256, jose.HS384, jose.HS512, jose.RS256, jose.RS384, jose.RS512,
	jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.EdDSA,
}

// Key is a token key: a secret, a public key or a private key.
type Key struct {
	jose.JSONWebKey
	// scope is the most that a token of this key may grant, or nil for no limit.
	scope *Grant
}

// KeySet is a list of token keys.
type KeySet []Key

// LoadKeys reads files that each hold a JWK or a JWK set, as JSON or as base64url of JSON.
func LoadKeys(paths []string) (KeySet, error) {
	var keys KeySet
	for _, path := range paths {
		content, err := textfile.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("token key: %w", err)
		}
		fileKeys, err := parseKeys(content)
		if err != nil {
			return nil, fmt.Errorf("token key %q: expected a JWK or JWK set, as `relaymesh token key` creates: %w", path, err)
		}
		keys = append(keys, fileKeys...)
	}
	return keys, nil
}

func parseKeys(content []byte) (KeySet, error) {
	if decoded, err := base64.RawURLEncoding.DecodeString(string(bytes.Trim(content, "= \t\r\n"))); err == nil {
		content = decoded
	}
	var file jsonObject
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, err
	}
	objects := []jsonObject{file}
	if file["keys"] != nil {
		if objects = nil; json.Unmarshal(file["keys"], &objects) != nil { // The error must not quote a secret.
			return nil, errors.New("keys is not a list of objects with unique member names")
		}
	}
	var keys KeySet
	for _, object := range objects {
		key, err := parseKey(object)
		if err != nil {
			return nil, fmt.Errorf("key %q: %w", key.KeyID, err)
		} else if key.Use != "enc" {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, errors.New("the file holds no signature key")
	}
	return keys, nil
}

func parseKey(object jsonObject) (key Key, err error) {
	if object["kty"] == nil && object["k"] != nil { // Early versions of moq-token omit the type of a secret.
		object["kty"] = json.RawMessage(`"oct"`)
	}
	members := make(map[string]*json.RawMessage, len(object)) // Only a pointer is encoded as it is.
	for name, value := range object {
		members[name] = &value
	}
	encoded, err := json.Marshal(members)
	if err = cmp.Or(err, key.UnmarshalJSON(encoded)); err != nil || key.Use == "enc" {
		return key, err
	}
	key.scope, err = parseScope(object)
	return key, cmp.Or(err, key.checkSize())
}

// parseScope returns nil if the key has no scope.
func parseScope(key jsonObject) (*Grant, error) {
	var scope jsonObject
	if err := cmp.Or(key.checkSpelling("scope"), key.decodeMember("scope", "an object", &scope)); err != nil || scope == nil {
		return nil, err
	}
	for name := range scope {
		if !slices.Contains(grantMembers, name) && name != "push" && name != "listen" { // moq-lite-04 has neither operation.
			return nil, fmt.Errorf("scope has the member %.64q, expected only %v", name, grantMembers)
		}
	}
	grant, err := scope.decodeGrant()
	if err != nil {
		return nil, fmt.Errorf("scope: %w", err)
	}
	return &grant, nil
}

func (k Key) checkSize() error {
	switch material := k.getVerificationKey().(type) {
	case []byte:
		// go-jose verifies only with a secret of at least the hash's size.
		if minBytes := max(minSecretBytes, map[string]int{"HS384": 48, "HS512": 64}[k.Algorithm]); len(material) < minBytes {
			return fmt.Errorf("it has %d bytes, the minimum is %d", len(material), minBytes)
		}
	case *rsa.PublicKey:
		if material.N.BitLen() < minRSABits {
			return fmt.Errorf("it has %d bits, the minimum is %d", material.N.BitLen(), minRSABits)
		}
	}
	return nil
}

// HasScope reports whether k limits what its tokens may grant.
func (k Key) HasScope() bool { return k.scope != nil }

func (k Key) checkScope(grant Grant) error {
	if k.HasScope() && !k.scope.coversGrant(grant) {
		return fmt.Errorf("the token grants more than the scope of key %q", k.KeyID)
	}
	return nil
}

// Public returns k without its private part. The result for a secret is not valid.
func (k Key) Public() Key { return Key{k.JSONWebKey.Public(), k.scope} }

func (k Key) getVerificationKey() any {
	if secret, isSecret := k.Key.([]byte); isSecret {
		return secret
	}
	return k.Public().Key
}

// GenerateKey returns a signing key with a random key ID for a JWS algorithm such as "ES256".
func GenerateKey(algorithm string) (Key, error) {
	key := jose.JSONWebKey{KeyID: rand.Text()[:12], Algorithm: algorithm, Use: "sig"}
	var err error
	switch jose.SignatureAlgorithm(algorithm) {
	case jose.HS256, jose.HS384, jose.HS512:
		secret := make([]byte, 64)
		_, err = rand.Read(secret)
		key.Key = secret
	case jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512:
		key.Key, err = rsa.GenerateKey(rand.Reader, minRSABits)
	case jose.ES256:
		key.Key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	case jose.ES384:
		key.Key, err = ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	case jose.EdDSA:
		_, key.Key, err = ed25519.GenerateKey(rand.Reader)
	default:
		err = fmt.Errorf("unknown algorithm %q, expected one of %v", algorithm, signatureAlgorithms)
	}
	return Key{JSONWebKey: key}, err
}
