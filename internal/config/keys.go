package config

import (
	"crypto/tls"
	"fmt"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/identity"
)

// KeyMaterial is the parsed content of the files that Settings names.
type KeyMaterial struct {
	Credentials *identity.Credentials
	// ClientCertificate is the certificate that the relay presents to clients.
	ClientCertificate *tls.Certificate
	Policy            auth.Policy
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
	if settings.PublicCert != "" {
		if clientCertificate, err = identity.LoadCertificate(settings.PublicCert, settings.PublicKey); err != nil {
			return KeyMaterial{}, fmt.Errorf("public-cert, public-key: %s and %s: %w", settings.PublicCert, settings.PublicKey, err)
		}
	}
	tokenKeys, err := auth.LoadKeys(settings.TokenKeys)
	if err != nil {
		return KeyMaterial{}, fmt.Errorf("token-key: %w", err)
	}
	policy := auth.Policy{
		Keys: tokenKeys, AnonymousPut: settings.AnonymousPut, AnonymousGet: settings.AnonymousGet,
		DeniedSubjects: settings.DeniedClients, IsDev: settings.Dev,
	}
	return KeyMaterial{credentials.DenyPeers(settings.DeniedPeers), &clientCertificate, policy}, nil
}
