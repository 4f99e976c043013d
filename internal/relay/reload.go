package relay

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/logging"
	"github.com/relaymesh/relaymesh/internal/source"
)

const (
	clientResetPurpose = "client stateless reset"
	// firstSourceTimeout keeps a server that does not answer from delaying the admin server, whose probes report that.
	firstSourceTimeout = time.Second
)

var errAwaitingSource = errors.New("the relay has not loaded its source yet")

// settingsState orders the changes of settings, which come from reloads and from sources. Its mutex precedes Relay.mutex.
type settingsState struct {
	mutex sync.Mutex
	// sourceContext ends at Close, so that a draining relay still applies blocks and revocations.
	sourceContext context.Context
	stopSources   context.CancelFunc
	stopFollowing context.CancelFunc
	blockedNames  []string
}

// Reload applies the peers, certificates, token keys and anonymous prefixes of settings, which must be valid. It closes the sessions that
// were dialed for a removed peer, and those whose credentials it revokes. After an error nothing has changed. Calls must not overlap.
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
	needsAdminRestart := settings.AdminListen != initial.AdminListen || settings.AdminWrite != initial.AdminWrite || settings.AdminTLS != initial.AdminTLS
	if needsAdminRestart && !initial.AdminTLS && len(keys.AdminTokens) == 0 {
		keys.AdminTokens = r.keyMaterial.Load().AdminTokens // What replaces them applies only after a restart.
	}
	resetKey, err := keys.Credentials.DeriveStableSecret(clientResetPurpose)
	if err != nil {
		return err
	}
	var accessFile *os.File
	sources, err := source.LoadSet(context.Background(), settings, keys, r.sources.Load())
	if err == nil {
		accessFile, err = logging.OpenAccessFile(settings.AccessLog)
	}
	if err != nil {
		r.applySources() // LoadSet has polled the present sources too.
		return err
	}
	r.accessLog.ReplaceFile(accessFile)
	r.clientListener.SetResetKey(resetKey)
	r.followSources(sources, keys)
	r.setExternalNames(settings.ExternalPeers)
	r.setPolicy(settings.Policy)
	if settings.Listen != initial.Listen || settings.PeerListen != initial.PeerListen || needsAdminRestart || settings.Protocol != initial.Protocol ||
		settings.NoTransit != initial.NoTransit || settings.DNSServer != initial.DNSServer || settings.Limits != initial.Limits {
		r.logger.Warn("changes of the listen addresses, admin-write, admin-tls, the protocol, no-transit, dns-server and the limits take effect after a restart")
	}
	r.logger.Info("configuration reloaded", "peer_count", len(settings.Peers))
	return nil
}

// loadFirstSources returns within firstSourceTimeout. The relay logs a failure, and awaits the source.
func loadFirstSources(settings config.Settings, keys config.KeyMaterial) *source.Set {
	ctx, cancel := context.WithTimeout(context.Background(), firstSourceTimeout)
	defer cancel()
	sources, _ := source.LoadSet(ctx, settings, keys, nil)
	return sources
}

// followSources applies sources now and after each change, in place of the previous ones. keys are those from which they were loaded.
func (r *Relay) followSources(sources *source.Set, keys config.KeyMaterial) {
	for _, reason := range keys.KeySkipReasons {
		r.logger.Warn("skipped an unusable token key", "error", reason)
	}
	r.settings.mutex.Lock()
	if r.settings.stopFollowing != nil {
		r.settings.stopFollowing()
	}
	var ctx context.Context
	ctx, r.settings.stopFollowing = context.WithCancel(r.settings.sourceContext)
	r.sources.Store(sources)
	r.settings.mutex.Unlock()
	r.applySources()
	sources.FollowSources(ctx, r.logger, r.applySources)
}

// applySources applies the relay's own settings together with the last good content of its sources.
func (r *Relay) applySources() {
	r.settings.mutex.Lock()
	defer r.settings.mutex.Unlock()
	state := r.sources.Load().BuildState()
	r.keyMaterial.Store(&state.Keys)
	_ = r.credentials.ReplaceCredentials(state.Keys.Credentials) // LoadKeyMaterial has checked the name.
	r.authenticator.ReplacePolicy(state.Keys.Policy)
	r.setBlockedNames(state.Settings.BlockedNames)
	r.closeRevokedClients()
	if !state.LacksDocument {
		r.setPeerEntries(state.Settings)
	}
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	r.setMissingSourcesLocked(state)
}

// setMissingSourcesLocked keeps clients out while the relay could serve a blocked name or refuse a valid token, and peers while it could admit a denied one.
func (r *Relay) setMissingSourcesLocked(state source.State) {
	if r.health.lacksDocument.Load() && !state.LacksDocument {
		r.health.linkingSince = r.node.Table.GetTime()
	}
	r.health.lacksDocument.Store(state.LacksDocument)
	r.health.lacksKeys, r.health.hasPlannedLinks = state.LacksKeys, state.HasLinks
	r.updateCordonLocked()
}
