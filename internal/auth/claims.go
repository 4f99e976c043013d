package auth

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4/json" // Unlike encoding/json, it is case-sensitive and refuses a repeated name.
	"github.com/go-jose/go-jose/v4/jwt"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxUnixSeconds is the end of the year 9999. A current time in milliseconds is larger.
const maxUnixSeconds = 253402300799

var (
	grantMembers = []string{"root", "put", "get", "publish", "subscribe"}
	tokenMembers = append([]string{"exp", "nbf"}, grantMembers...)
	// restrictingMembers grant more when they are absent. Each maps to the start of its name in full words.
	restrictingMembers = map[string]string{"root": "root", "exp": "expir", "nbf": "notbefore", "scope": "scope"}
	// restrictionSynonyms are other words for the restricting claims, in lower case and without separators.
	restrictionSynonyms = map[string][]string{
		"root": {"path", "pathprefix", "prefix", "base", "basepath", "namespace"},
		"exp":  {"ttl", "lifetime", "maxage", "validuntil", "validto", "notafter"},
		"nbf":  {"validfrom", "validafter"},
	}
	separatorRemover = strings.NewReplacer("_", "", "-", "", " ", "")
)

// jsonObject is the claims of a token, a key or a key's scope, with its members undecoded.
type jsonObject map[string]json.RawMessage

// decodeMember leaves target unchanged if the member is absent. It refuses null, which is what
// JavaScript writes for NaN and other languages for an unset value.
func (o jsonObject) decodeMember(name, expected string, target any) error {
	if value, isPresent := o[name]; isPresent && (string(value) == "null" || json.Unmarshal(value, target) != nil) {
		return fmt.Errorf("%s is %s, expected %s", name, o.describeMember(name), expected)
	}
	return nil
}

// describeMember quotes the start of a member's JSON text for an error message.
func (o jsonObject) describeMember(name string) string {
	if o[name] == nil {
		return "absent"
	}
	return fmt.Sprintf("%#.64q", string(o[name]))
}

// checkSpelling refuses a member that differs from one of knownNames only in case, or that
// resembles a restricting one that is absent. Any other unknown member is the issuer's own.
func (o jsonObject) checkSpelling(knownNames ...string) error {
	for _, name := range slices.Sorted(maps.Keys(o)) {
		folded := foldName(name)
		for _, known := range knownNames {
			stem, isRestricting := restrictingMembers[known]
			isSimilar := isRestricting && o[known] == nil && (strings.HasPrefix(folded, stem) || differsByOneEdit(folded, known))
			if name != known && (folded == known || isSimilar) {
				return fmt.Errorf("%.64q is unknown, and resembles %q: correct or rename it", name, known)
			}
		}
	}
	return nil
}

// checkSynonyms refuses a token that lacks a restriction, and has a claim with another word for it.
// A missing root counts only if the token would grant every name, since put and get may hold whole names.
func (o jsonObject) checkSynonyms(grant Grant) error {
	grantsEveryName := grant.AllowsPut(nil) || grant.AllowsGet("")
	for _, name := range slices.Sorted(maps.Keys(o)) {
		for known, synonyms := range restrictionSynonyms {
			if o[known] == nil && (known != "root" || grantsEveryName) && slices.Contains(synonyms, foldName(name)) {
				return fmt.Errorf("%.64q is unknown and restricts nothing: rename it to %q, or add that claim", name, known)
			}
		}
	}
	return nil
}

func foldName(name string) string { return separatorRemover.Replace(strings.ToLower(name)) }

// differsByOneEdit reports whether at most one insertion, deletion, substitution or transposition turns a into b.
func differsByOneEdit(a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return len(a) <= 1 && len(b) <= 1 || len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
}

// decodeTime returns the zero time if the member is absent.
func (o jsonObject) decodeTime(name string) (time.Time, error) {
	var seconds *float64
	if err := o.decodeMember(name, "a Unix time in seconds", &seconds); err != nil || seconds == nil {
		return time.Time{}, err
	}
	if *seconds < 0 || *seconds > maxUnixSeconds {
		return time.Time{}, fmt.Errorf("%s is %.64s, expected a Unix time in seconds, not milliseconds, from 0 to %d", name, o[name], int64(maxUnixSeconds))
	}
	return time.Unix(int64(*seconds), 0), nil
}

// decodeGrant reads root, and either put and get or their newer names, publish and subscribe.
func (o jsonObject) decodeGrant() (Grant, error) {
	if (o["put"] != nil || o["get"] != nil) && (o["publish"] != nil || o["subscribe"] != nil) {
		return Grant{}, errors.New("put or get is combined with publish or subscribe, expected one pair of names")
	}
	var root string
	rootErr := o.decodeMember("root", "a string", &root)
	put, putErr := o.decodePrefixes("put", "publish")
	get, getErr := o.decodePrefixes("get", "subscribe")
	grant := NewGrant(root, put, get)
	return grant, cmp.Or(rootErr, putErr, getErr, grant.checkPaths())
}

func (o jsonObject) decodePrefixes(name, newerName string) ([]string, error) {
	const expected = "a string or a list of strings"
	var prefixes jwt.Audience                                              // The aud claim has the same two forms.
	if value, isPresent := o[name]; isPresent && string(value) != "null" { // null grants nothing.
		err := o.decodeMember(name, expected, &prefixes)
		return prefixes, err
	}
	if err := o.decodeMember(newerName, expected, &prefixes); err != nil {
		return nil, err
	}
	for index, pattern := range prefixes {
		prefix := strings.TrimSuffix(pattern, "/**")
		if pattern == "**" {
			prefix = ""
		} else if strings.Contains(prefix, "*") || v1.NormalizePath(pattern) != pattern {
			return nil, fmt.Errorf("%s has %.64q, expected PREFIX, PREFIX/** or **, without an empty segment", newerName, pattern)
		}
		prefixes[index] = prefix
	}
	return prefixes, nil
}

// parseClaims returns the grant of a token with the given payload, if that is valid at now.
func parseClaims(payload []byte, parties TokenParties, now time.Time) (Grant, error) {
	var claims jsonObject
	if err := json.Unmarshal(payload, &claims); err != nil {
		return Grant{}, fmt.Errorf("invalid token claims, expected a JSON object: %w", err)
	}
	grant, grantErr := claims.decodeGrant()
	expiry, expiryErr := claims.decodeTime("exp")
	notBefore, notBeforeErr := claims.decodeTime("nbf")
	var subjectErr error
	if string(claims["sub"]) != "null" {
		subjectErr = claims.decodeMember("sub", "a string", &grant.Subject)
	}
	err := cmp.Or(parties.checkClaims(claims), claims.checkSpelling(tokenMembers...), grantErr, claims.checkSynonyms(grant),
		expiryErr, notBeforeErr, subjectErr)
	switch {
	case err != nil:
		return Grant{}, fmt.Errorf("invalid token claims: %w", err)
	case !expiry.IsZero() && !now.Before(expiry):
		return Grant{}, fmt.Errorf("the token expired at %s", expiry.UTC().Format(time.RFC3339))
	case now.Add(notBeforeLeeway).Before(notBefore):
		return Grant{}, fmt.Errorf("the token is not valid before %s", notBefore.UTC().Format(time.RFC3339))
	}
	grant.Expiry = expiry
	return grant, nil
}
