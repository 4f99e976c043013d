package relay

import (
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A client identifies a lease by origin and publication ID, which all names of a foreign publisher share.
// Each further name with the same ID is therefore reported under an alias of its origin.

// maxOriginAliasCount bounds the leases that each report needs for one origin. Further names share aliases.
const maxOriginAliasCount = 1024

// getOriginAlias returns the ID that stands for the origin of p in leases. For the first name with an ID, that is the origin's own.
func getOriginAlias(p *claims.Publication) uint64 {
	const fibonacciMultiplier, relayIDBits = 0x9e3779b97f4a7c15, 52
	return p.GetOriginID() ^ uint64(p.GetOrdinal()%maxOriginAliasCount)*fibonacciMultiplier>>(64-relayIDBits)
}

// setAliasLeaseLocked records and returns the lease of all names under an alias.
func (l *leaseReporter) setAliasLeaseLocked(originID, aliasID uint64, heardAt, now timing.Time) v1.Lease {
	if l.aliases == nil {
		l.aliases = map[uint64]map[uint64]timing.Time{}
	}
	if l.aliases[originID] == nil {
		l.aliases[originID] = map[uint64]timing.Time{}
	}
	l.aliases[originID][aliasID] = heardAt
	return newLease(aliasID, 0, now-heardAt)
}
