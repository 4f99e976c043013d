package identity

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"
)

// GetChainExpiry returns the last time at which a client can build a valid path from the chain of certificate.
// A path ends at a CA of roots, which are the system's if nil, or where the chain has no further issuer.
// A cross-signed copy of a root therefore does not count.
func GetChainExpiry(certificate tls.Certificate, roots *x509.CertPool) (time.Time, error) {
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return time.Time{}, err
	}
	return getPathExpiry(chain[0], chain[1:], roots), nil
}

func getPathExpiry(subject *x509.Certificate, candidates []*x509.Certificate, roots *x509.CertPool) time.Time {
	if _, err := subject.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}); err == nil {
		return subject.NotAfter
	}
	isIssuer := func(candidate *x509.Certificate) bool { return subject.CheckSignatureFrom(candidate) == nil }
	others := slices.DeleteFunc(slices.Clone(candidates), isIssuer)
	var issuerExpiry time.Time
	for _, candidate := range candidates {
		if !isIssuer(candidate) {
			continue
		}
		if expiry := getPathExpiry(candidate, others, roots); expiry.After(issuerExpiry) {
			issuerExpiry = expiry
		}
	}
	if issuerExpiry.IsZero() || issuerExpiry.After(subject.NotAfter) {
		return subject.NotAfter
	}
	return issuerExpiry
}
