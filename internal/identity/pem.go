package identity

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
)

// pemJointRepairer corrects what concatenation makes of files that lack a final newline or have a byte order mark.
var pemJointRepairer = strings.NewReplacer("----------BEGIN ", "-----\n-----BEGIN ", "\ufeff", "\n")

func repairPEM(content []byte) []byte { return []byte(pemJointRepairer.Replace(string(content))) }

// parseCertificates returns every certificate in content. Package pem would skip a damaged one.
func parseCertificates(content []byte) (certificates []*x509.Certificate, err error) {
	content = repairPEM(content)
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate %d is invalid: %w", len(certificates)+1, err)
		}
		certificates = append(certificates, certificate)
	}
	var beginCount, endCount int
	for line := range strings.Lines(string(content)) {
		if !strings.HasPrefix(line, "#") {
			beginCount += strings.Count(line, "BEGIN CERTIFICATE-")
			endCount += strings.Count(line, "END CERTIFICATE-")
		}
	}
	if expectedCount := max(beginCount, endCount); len(certificates) < expectedCount {
		return nil, fmt.Errorf("%d of %d certificates are not valid PEM", expectedCount-len(certificates), expectedCount)
	}
	return certificates, nil
}

// ParseAuthorities returns the certificates of a CA file. It fails if there is none, or if one is damaged.
func ParseAuthorities(authorityPEM []byte) (*x509.CertPool, error) {
	certificates, err := parseCertificates(authorityPEM)
	if err != nil {
		return nil, fmt.Errorf("in the CA file, %w", err)
	} else if len(certificates) == 0 {
		return nil, errors.New("the CA file holds no PEM certificate")
	}
	roots := x509.NewCertPool()
	for _, certificate := range certificates {
		roots.AddCert(certificate)
	}
	return roots, nil
}
