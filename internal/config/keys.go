package config

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/textfile"
)

// KeyMaterial is the parsed content of the files that Settings names.
type KeyMaterial struct {
	Credentials *identity.Credentials
	// ClientCertificate is the certificate that the relay presents to clients.
	ClientCertificate *tls.Certificate
	// PublicExpiry is when the chain of public-cert expires. It is zero without that setting.
	PublicExpiry time.Time
	Policy       auth.Policy
	// SourceRoots is nil, which means those of the system, without source-ca.
	SourceRoots *x509.CertPool
	AdminTokens []string
	// KeySkipReasons has an error for each unusable key in the files of token-key.
	KeySkipReasons []error
}

// LoadKeyMaterial parses and verifies the files in settings. With Dev and no
// TLSCert it keeps current, the running relay's credentials, or generates
// credentials if current is nil.
func LoadKeyMaterial(settings Settings, current *identity.Credentials) (KeyMaterial, error) {
	credentials := current
	var err error
	switch {
	case settings.TLSCert != "" || !settings.Dev:
		credentials, err = identity.LoadCredentials(identity.Files{CA: settings.TLSCA, Certificate: settings.TLSCert, Key: settings.TLSKey})
	case current == nil:
		credentials, err = identity.GenerateDevCredentials(settings.Name)
	}
	if err != nil {
		return KeyMaterial{}, fmt.Errorf("tls-ca, tls-cert, tls-key: %w", err)
	}
	if credentials.Name != settings.Name {
		return KeyMaterial{}, fmt.Errorf("tls-cert: %s is the certificate of relay %q, but name is %q", settings.TLSCert, credentials.Name, settings.Name)
	}
	clientCertificate := credentials.Certificate
	keys := KeyMaterial{Credentials: credentials.DenyPeers(settings.DeniedPeers), ClientCertificate: &clientCertificate}
	if settings.PublicCert != "" {
		if clientCertificate, err = identity.LoadCertificate(settings.PublicCert, settings.PublicKey); err == nil {
			keys.PublicExpiry, err = identity.GetChainExpiry(clientCertificate, nil)
		}
		if err != nil {
			return KeyMaterial{}, fmt.Errorf("public-cert, public-key: %s and %s: %w", settings.PublicCert, settings.PublicKey, err)
		}
	}
	if settings.AdminTokenFile != "" {
		if keys.AdminTokens, err = auth.LoadAdminTokens(settings.AdminTokenFile); err != nil {
			return KeyMaterial{}, fmt.Errorf("admin-token-file: %w", err)
		}
	}
	if keys.SourceRoots, err = LoadSourceRoots(settings.SourceCA); err != nil {
		return KeyMaterial{}, err
	}
	keys.Policy = auth.Policy{
		TokenParties: auth.TokenParties{Audiences: settings.TokenAudiences, Issuers: settings.TokenIssuers},
		AnonymousPut: settings.AnonymousPut, AnonymousGet: settings.AnonymousGet,
		DeniedSubjects: mergeLists(settings.DeniedClients), IsDev: settings.Dev, HasKeySetting: len(settings.TokenKeys) > 0,
	}
	if keys.Policy.Keys, keys.KeySkipReasons, err = auth.LoadKeys(slices.DeleteFunc(slices.Clone(settings.TokenKeys), IsURL), auth.OperationVerify); err != nil {
		return KeyMaterial{}, fmt.Errorf("token-key: %w", err)
	}
	return keys, nil
}

// LoadSourceRoots returns the CAs of the system and of the file at path, or nil if path is empty.
func LoadSourceRoots(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	content, err := textfile.ReadFile(path)
	if err == nil {
		_, err = identity.ParseAuthorities(content)
	}
	roots, systemErr := x509.SystemCertPool()
	if err = cmp.Or(err, systemErr); err != nil {
		return nil, fmt.Errorf("source-ca: %s: %w", path, err)
	}
	roots.AppendCertsFromPEM(content)
	return roots, nil
}
