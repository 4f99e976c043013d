package auth

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"fmt"

	"github.com/go-jose/go-jose/v4"
)

const (
	minSecretBytes = 32
	minRSABits     = 2048
)

var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.HS256, jose.HS384, jose.HS512, jose.RS256, jose.RS384, jose.RS512,
	jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA, algorithmEd25519,
}

// algorithmEd25519 is the name of RFC 9864 for EdDSA with that curve, which go-jose does not know.
const algorithmEd25519 = "Ed25519"

func normalizeAlgorithm(algorithm string) string {
	if algorithm == algorithmEd25519 {
		return string(jose.EdDSA)
	}
	return algorithm
}

// edwardsVerifier accepts both names of its algorithm.
type edwardsVerifier ed25519.PublicKey

// VerifyPayload implements jose.OpaqueVerifier.
func (v edwardsVerifier) VerifyPayload(payload, signature []byte, algorithm jose.SignatureAlgorithm) error {
	if normalizeAlgorithm(string(algorithm)) != string(jose.EdDSA) || !ed25519.Verify(ed25519.PublicKey(v), payload, signature) {
		return jose.ErrCryptoFailure
	}
	return nil
}

// Key is a token key: a secret, a public key or a private key.
type Key struct {
	jose.JSONWebKey
	// scope is the most that a token of this key may grant, or nil for no limit.
	scope *Grant
}

// KeySet is a list of token keys.
type KeySet []Key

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

// verifySignature returns the payload of signed.
func (k Key) verifySignature(signed *jose.JSONWebSignature) ([]byte, error) {
	material := k.getVerificationKey()
	if publicKey, isEdwards := material.(ed25519.PublicKey); isEdwards {
		material = edwardsVerifier(publicKey)
	}
	return signed.Verify(material)
}

// GenerateKey returns a signing key with a random key ID for a JWS algorithm such as "ES256".
func GenerateKey(algorithm string) (Key, error) {
	key := jose.JSONWebKey{KeyID: rand.Text()[:12], Algorithm: normalizeAlgorithm(algorithm), Use: "sig"}
	var err error
	switch jose.SignatureAlgorithm(key.Algorithm) {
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
	case jose.ES512:
		key.Key, err = ecdsa.GenerateKey(elliptic.P521(), rand.Reader)
	case jose.EdDSA:
		_, key.Key, err = ed25519.GenerateKey(rand.Reader)
	default:
		err = fmt.Errorf("unknown algorithm %q, expected one of %v", algorithm, signatureAlgorithms)
	}
	return Key{JSONWebKey: key}, err
}
