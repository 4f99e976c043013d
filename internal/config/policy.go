package config

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/identity"
)

// maxPeerCostMilliseconds keeps the costs of a whole path below that of one backup link.
const maxPeerCostMilliseconds = 1000

// Policy says which routes a relay carries and prefers.
type Policy struct {
	NoTransit   bool     `toml:"no-transit" env:"RELAYMESH_NO_TRANSIT" help:"Pass only this relay's own broadcasts to its peers."`
	PeerCosts   []string `toml:"peer-cost" name:"peer-cost" env:"RELAYMESH_PEER_COST" placeholder:"NAME=MILLISECONDS" help:"Add to the delay of the link from a relay, so that routes avoid it (repeatable)."`
	BackupPeers []string `toml:"backup-peer" name:"backup-peer" env:"RELAYMESH_BACKUP_PEER" placeholder:"NAME" help:"Take routes from a relay only where no other path exists (repeatable)."`
}

// GetLinkPolicy returns what a valid policy says about the link to a relay.
func (p Policy) GetLinkPolicy(peerName string) (cost time.Duration, isBackup bool) {
	for _, setting := range p.PeerCosts {
		if name, parsedCost, _ := parsePeerCost(setting); name == peerName {
			cost = parsedCost
		}
	}
	return cost, slices.Contains(p.BackupPeers, peerName)
}

func parsePeerCost(setting string) (name string, cost time.Duration, err error) {
	name, value, _ := strings.Cut(setting, "=")
	milliseconds, err := strconv.ParseFloat(value, 64)
	if isInRange := milliseconds >= 0 && milliseconds <= maxPeerCostMilliseconds; err != nil || !isInRange {
		return "", 0, fmt.Errorf("expected NAME=MILLISECONDS with 0 to %d milliseconds, got %q", maxPeerCostMilliseconds, setting)
	}
	return name, time.Duration(milliseconds * float64(time.Millisecond)), identity.ValidateName(name)
}

func (p Policy) validatePolicy(recordError func(key string, err error)) {
	var names []string
	for _, setting := range p.PeerCosts {
		name, _, err := parsePeerCost(setting)
		if err == nil && slices.Contains(names, name) {
			err = fmt.Errorf("%q has two costs", name)
		}
		names = append(names, name)
		recordError("peer-cost", err)
	}
	for _, name := range p.BackupPeers {
		recordError("backup-peer", identity.ValidateName(name))
	}
}
