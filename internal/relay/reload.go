package relay

import (
	"fmt"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/logging"
)

const clientResetPurpose = "client stateless reset"

// Reload applies the peers, certificates, token keys and anonymous prefixes of
// settings, which must be valid. It closes the sessions that were dialed for a removed
// peer, and those whose credentials it revokes. After an error nothing has changed.
func (r *Relay) Reload(settings config.Settings) error {
	initial := r.initialSettings
	if settings.Name != initial.Name || settings.Dev != initial.Dev {
		return fmt.Errorf("name and dev cannot change without a restart: they are %q and %t, expected %q and %t",
			settings.Name, settings.Dev, initial.Name, initial.Dev)
	}
	keys, err := config.LoadKeyMaterial(settings, r.credentials.GetCredentials())
	if err != nil {
		return err
	}
	resetKey, err := keys.Credentials.DeriveStableSecret(clientResetPurpose)
	if err != nil {
		return err
	}
	accessFile, err := logging.OpenAccessFile(settings.AccessLog)
	if err != nil {
		return err
	}
	r.accessLog.ReplaceFile(accessFile)
	if err := r.credentials.ReplaceCredentials(keys.Credentials); err != nil {
		return err
	}
	r.clientListener.SetResetKey(resetKey)
	r.storeKeyMaterial(keys)
	r.authenticator.ReplacePolicy(keys.Policy)
	r.closeRevokedClients()
	r.setPeerAddresses(settings.Peers)
	r.setExternalNames(settings.ExternalPeers)
	r.setPolicy(settings.Policy)
	if settings.Listen != initial.Listen || settings.PeerListen != initial.PeerListen || settings.AdminListen != initial.AdminListen ||
		settings.AdminWrite != initial.AdminWrite || settings.AdminTLS != initial.AdminTLS || settings.Protocol != initial.Protocol || settings.NoTransit != initial.NoTransit || settings.Limits != initial.Limits {
		r.logger.Warn("changes of the listen addresses, admin-write, admin-tls, the protocol, no-transit and the limits take effect after a restart")
	}
	r.logger.Info("configuration reloaded", "peer_count", len(settings.Peers))
	return nil
}

func (r *Relay) storeKeyMaterial(keys config.KeyMaterial) {
	r.keyMaterial.Store(&keys)
	for _, reason := range keys.KeySkipReasons {
		r.logger.Warn("skipped an unusable token key", "error", reason)
	}
}
