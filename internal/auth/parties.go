package auth

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/go-jose/go-jose/v4/jwt"
)

// TokenParties are the accepted values of the aud and iss claims. The value "" stands for an absent claim.
type TokenParties struct {
	// Audiences is [""] if empty: a token that names an audience is then for another recipient (RFC 7519, 4.1.3).
	Audiences []string
	// Issuers accepts every issuer if empty.
	Issuers []string
}

func (p TokenParties) checkClaims(claims jsonObject) error {
	var audiences jwt.Audience
	var issuer string
	var err error
	if string(claims["aud"]) != "null" {
		err = claims.decodeMember("aud", "a string or a list of strings", &audiences)
	}
	if len(audiences) == 0 { // Some libraries write null or [] for an unset claim.
		audiences = jwt.Audience{""}
	}
	if len(p.Issuers) > 0 {
		err = cmp.Or(err, claims.decodeMember("iss", "a string", &issuer))
	}
	isExpected := func(audience string) bool {
		return slices.Contains(p.Audiences, audience) || len(p.Audiences) == 0 && audience == ""
	}
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(audiences, isExpected):
		return fmt.Errorf("aud is %s, expected a value of token-audience", claims.describeMember("aud"))
	case len(p.Issuers) > 0 && !slices.Contains(p.Issuers, issuer):
		return fmt.Errorf("iss is %s, expected a value of token-issuer", claims.describeMember("iss"))
	}
	return nil
}
