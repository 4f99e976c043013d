package auth

import (
	"crypto/sha256"
	"crypto/x509"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

// IdentifyToken returns the key under which the sessions of a verified token share their limits, or ""
// if token is not a JWT. It depends on the claims alone, since a holder can encode one signature in several ways.
func IdentifyToken(token string) string {
	if len(token) > MaxTokenBytes {
		return ""
	}
	signed, err := jose.ParseSignedCompact(token, signatureAlgorithms)
	if err != nil {
		return ""
	}
	digest := sha256.Sum256(signed.UnsafePayloadWithoutVerification())
	return "token " + string(digest[:])
}

// IdentifyCertificate is IdentifyToken for a client's certificate chain, which may be empty.
func IdentifyCertificate(chain []*x509.Certificate) string {
	if len(chain) == 0 {
		return ""
	}
	digest := sha256.Sum256(chain[0].RawTBSCertificate)
	return "certificate " + string(digest[:])
}

// IdentifyHolder returns a key that all relays compute for the credential of g, or "" for an anonymous client.
// It outlasts the renewal of a certificate, whose subject the CA assigns.
func (g Grant) IdentifyHolder() string {
	switch {
	case g.source == nil:
		return ""
	case len(g.source.chain) > 0 && g.Subject != "":
		return "subject " + g.Subject
	}
	return IdentifyToken(g.source.token)
}

// RedactToken removes the token of g from text that its client has chosen, such as a URL in the reason of a close.
func (g Grant) RedactToken(text string) string {
	if g.source == nil || g.source.token == "" {
		return text
	}
	for part := range strings.SplitSeq(g.source.token, ".") { // The text may be truncated, or encode the dots.
		if before, _, isFound := strings.Cut(text, part[:min(len(part), 16)]); isFound {
			text = before + "[token]"
		}
	}
	return text
}
