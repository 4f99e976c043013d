package auth

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/go-jose/go-jose/v4"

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

// KeySet is a list of token keys: secrets, public keys or private keys.
type KeySet []jose.JSONWebKey

// LoadKeys reads files that each hold a JWK or a JWK set.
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
	var set jose.JSONWebKeySet
	if err := json.Unmarshal(content, &set); err != nil {
		return nil, err
	}
	if set.Keys == nil {
		set.Keys = make([]jose.JSONWebKey, 1)
		if err := json.Unmarshal(content, &set.Keys[0]); err != nil {
			return nil, err
		}
	}
	keys := slices.DeleteFunc(set.Keys, func(key jose.JSONWebKey) bool { return key.Use == "enc" })
	if len(keys) == 0 {
		return nil, errors.New("the file holds no signature key")
	}
	for _, key := range keys {
		switch material := getVerificationKey(key).(type) {
		case []byte:
			// go-jose verifies only with a secret of at least the hash's size.
			if minBytes := max(minSecretBytes, map[string]int{"HS384": 48, "HS512": 64}[key.Algorithm]); len(material) < minBytes {
				return nil, fmt.Errorf("key %q has %d bytes, the minimum is %d", key.KeyID, len(material), minBytes)
			}
		case *rsa.PublicKey:
			if material.N.BitLen() < minRSABits {
				return nil, fmt.Errorf("key %q has %d bits, the minimum is %d", key.KeyID, material.N.BitLen(), minRSABits)
			}
		}
	}
	return keys, nil
}

func getVerificationKey(key jose.JSONWebKey) any {
	if secret, isSecret := key.Key.([]byte); isSecret {
		return secret
	}
	return key.Public().Key
}

// GenerateKey returns a signing key with a random key ID for a JWS algorithm such as "ES256".
func GenerateKey(algorithm string) (jose.JSONWebKey, error) {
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
	return key, err
}
