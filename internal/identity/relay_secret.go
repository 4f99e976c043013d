package identity

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
)

// relaySecretType is the PEM block that follows the private key of a relay. It depends
// only on the CA's key and the relay's name, so a renewal does not change it.
const relaySecretType = "RELAYMESH RESET SECRET"

func (a *Authority) encodeRelaySecret(name string) ([]byte, error) {
	keyMaterial, err := x509.MarshalPKCS8PrivateKey(a.signer.PrivateKey)
	if err != nil {
		return nil, err
	}
	secret, err := expandSecret(keyMaterial, name, relaySecretType)
	return pem.EncodeToMemory(&pem.Block{Type: relaySecretType, Bytes: secret[:]}), err
}

// parseRelaySecret returns nil if keyPEM has no secret of the full size.
func parseRelaySecret(keyPEM []byte) []byte {
	for block, rest := pem.Decode(repairPEM(keyPEM)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == relaySecretType && len(block.Bytes) >= sha256.Size {
			return block.Bytes
		}
	}
	return nil
}

// DeriveStableSecret is DeriveSecret, except that the result also survives a renewal if IssueRelay has made both keys with one CA.
func (c *Credentials) DeriveStableSecret(purpose string) ([32]byte, error) {
	if c.relaySecret == nil {
		return c.DeriveSecret(purpose)
	}
	return expandSecret(c.relaySecret, c.Name, purpose)
}

func expandSecret(keyMaterial []byte, name, purpose string) (secret [32]byte, err error) {
	expanded, err := hkdf.Key(sha256.New, keyMaterial, []byte(name), purpose, len(secret))
	copy(secret[:], expanded)
	return secret, err
}
