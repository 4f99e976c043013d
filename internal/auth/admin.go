package auth

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/textfile"
)

// minAdminTokenLength is that of 96 random bits in base64.
const minAdminTokenLength = 16

// AdminPolicy says who may use the admin server. The zero value has no credentials.
type AdminPolicy struct {
	Tokens []string
	// Credentials verify admin certificates. They are nil unless the server uses TLS.
	Credentials *identity.Credentials
	// DeniedNames are those of admin certificates that are refused.
	DeniedNames []string
	// LacksDenials refuses every certificate, since the source may deny any.
	LacksDenials bool
}

// LoadAdminTokens reads a file with one token per line. No error contains a token.
func LoadAdminTokens(path string) ([]string, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var tokens []string
	for index, line := range strings.Split(string(content), "\n") {
		switch token := strings.TrimSpace(line); {
		case token == "" || token[0] == '#':
		case len(token) < minAdminTokenLength || strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }):
			return nil, fmt.Errorf("%s:%d: expected a token of at least %d visible ASCII characters, such as the output of `openssl rand -hex 32`",
				path, index+1, minAdminTokenLength)
		default:
			tokens = append(tokens, token)
		}
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s has no token, expected one per line", path)
	}
	return tokens, nil
}

// RequiresCredentials reports whether the operator has set up tokens or certificates.
func (p AdminPolicy) RequiresCredentials() bool { return len(p.Tokens) > 0 || p.Credentials != nil }

// CheckCredentials returns nil if token or the unverified chain is valid. Either may be empty.
func (p AdminPolicy) CheckCredentials(token string, chain []*x509.Certificate) error {
	digest := sha256.Sum256([]byte(token))
	for _, valid := range p.Tokens {
		if validDigest := sha256.Sum256([]byte(valid)); subtle.ConstantTimeCompare(digest[:], validDigest[:]) == 1 {
			return nil
		}
	}
	switch {
	case p.LacksDenials && len(chain) > 0:
		return errors.New("the relay accepts no certificate until it has loaded its source, which may deny it: see the relay's log, or use an admin token")
	case p.Credentials != nil && len(chain) > 0:
		name, err := p.Credentials.VerifyAdmin(chain)
		if err == nil && slices.Contains(p.DeniedNames, name) {
			err = fmt.Errorf("admin %q is listed in deny-client", name)
		}
		return err
	case token != "":
		return errors.New("the token is not in the relay's admin-token-file")
	}
	return errors.New("expected an admin token (--admin-token-file) or an admin certificate (--admin-cert)")
}
