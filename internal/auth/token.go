package auth

import (
	"errors"
	"fmt"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json" // Unlike encoding/json, it is case-sensitive, as claim names are.
	"github.com/go-jose/go-jose/v4/jwt"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// MaxTokenBytes limits the size of a token.
	MaxTokenBytes = 16 << 10
	// notBeforeLeeway tolerates an issuer whose clock is ahead. The exp claim has no leeway.
	notBeforeLeeway = time.Minute
)

type claims struct {
	Subject   string           `json:"sub,omitempty"`
	Root      string           `json:"root,omitempty"`
	Put       prefixList       `json:"put,omitempty"`
	Get       prefixList       `json:"get,omitempty"`
	Expiry    *jwt.NumericDate `json:"exp,omitempty"`
	NotBefore *jwt.NumericDate `json:"nbf,omitempty"`
	IssuedAt  *jwt.NumericDate `json:"iat,omitempty"`
}

// prefixList is a JSON string or list of strings.
type prefixList []string

// UnmarshalJSON implements json.Unmarshaler. It never takes null for "", which grants everything.
func (l *prefixList) UnmarshalJSON(data []byte) error {
	if string(data) == "null" {
		return nil
	}
	var stringOrList jwt.Audience // The aud claim has the same two forms.
	if stringOrList.UnmarshalJSON(data) != nil {
		return errors.New("claims put and get must be a string or a list of strings")
	}
	*l = prefixList(stringOrList)
	return nil
}

// IssueToken returns a JWT that carries grant. key must be a secret or private key with an algorithm.
func IssueToken(key jose.JSONWebKey, grant Grant, now time.Time) (string, error) {
	if key.IsPublic() || key.Algorithm == "" {
		return "", fmt.Errorf("key %q cannot sign: expected a secret or private key with an alg member", key.KeyID)
	}
	if err := grant.checkPaths(); err != nil {
		return "", err
	}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.SignatureAlgorithm(key.Algorithm), Key: key},
		(&jose.SignerOptions{}).WithType("JWT"))
	if err != nil {
		return "", err
	}
	return jwt.Signed(signer).Claims(claims{
		Subject: grant.Subject, Root: grant.Root, Put: grant.Put, Get: grant.Get,
		Expiry: jwt.NewNumericDate(grant.Expiry), IssuedAt: jwt.NewNumericDate(now),
	}).Serialize()
}

// VerifyToken returns the grant that token carries, if one of the keys signed it
// and it is valid at now. No error contains the token.
func (keys KeySet) VerifyToken(token string, now time.Time) (Grant, error) {
	payload, err := keys.verifySignature(token)
	if err != nil {
		return Grant{}, err
	}
	var verified claims
	if err := json.Unmarshal(payload, &verified); err != nil {
		return Grant{}, fmt.Errorf("invalid token claims: %w", err)
	}
	// JavaScript encodes NaN as null, and such a token would never expire.
	var encoded struct {
		Expiry json.RawMessage `json:"exp"`
	}
	if json.Unmarshal(payload, &encoded) == nil && string(encoded.Expiry) == "null" {
		return Grant{}, errors.New("invalid token claims: exp is null, expected a number or no exp")
	}
	if verified.Expiry != nil && !now.Before(verified.Expiry.Time()) {
		return Grant{}, fmt.Errorf("the token expired at %s", verified.Expiry.Time().UTC().Format(time.RFC3339))
	}
	if notBefore := verified.NotBefore.Time(); now.Add(notBeforeLeeway).Before(notBefore) {
		return Grant{}, fmt.Errorf("the token is not valid before %s", notBefore.UTC().Format(time.RFC3339))
	}
	grant := NewGrant(verified.Root, verified.Put, verified.Get)
	grant.Subject, grant.Expiry = verified.Subject, verified.Expiry.Time()
	if err := grant.checkPaths(); err != nil {
		return Grant{}, fmt.Errorf("invalid token claims: %w", err)
	}
	return grant, nil
}

// checkPaths returns an error if a prefix of g, joined with Root, is not a valid path.
func (g Grant) checkPaths() error {
	for _, prefixes := range [][]string{g.Put, g.Get} {
		for _, prefix := range prefixes {
			if err := v1.CheckPath(v1.JoinPath(g.Root, prefix)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (keys KeySet) verifySignature(token string) ([]byte, error) {
	if len(token) > MaxTokenBytes {
		return nil, fmt.Errorf("the token has %d bytes, the limit is %d", len(token), MaxTokenBytes)
	}
	signed, err := jose.ParseSignedCompact(token, signatureAlgorithms)
	if err != nil {
		return nil, fmt.Errorf("the token is not a JWT signed with one of %v", signatureAlgorithms)
	}
	header := signed.Signatures[0].Header
	err = fmt.Errorf("no token key has the ID %.64q and the algorithm %s", header.KeyID, header.Algorithm)
	for _, key := range keys {
		if key.KeyID != "" && header.KeyID != "" && key.KeyID != header.KeyID || key.Algorithm != "" && key.Algorithm != header.Algorithm {
			continue
		}
		if payload, verificationErr := signed.Verify(getVerificationKey(key)); verificationErr == nil {
			return payload, nil
		}
		err = errors.New("the token's signature is invalid")
	}
	return nil, err
}
