package quota

// No relay knows what a credential publishes at the others. The last quarter of the table is therefore only for credentials
// within their guaranteed share. One credential's shares at all relays are a fifth of the table, so a twentieth stays free.
const (
	reserveDivisor    = 4
	guaranteedDivisor = 5
	// minGuaranteedCount exempts a table that is too small to be shared.
	minGuaranteedCount = 1000
)

// RefusalTableShare is the refusal of a start that would leave other credentials no room.
var RefusalTableShare = &Refusal{ReasonTableShare, "the credential has used its share of the routing table (max-broadcasts)", new(resourceBroadcasts)}

// TableUsage describes the routing table, which the clients of RelayCount relays fill.
type TableUsage struct{ Capacity, FreeCount, RelayCount int }

// IsOvercommitted reports whether relays have together admitted more than each would have with knowledge of the others.
func (u TableUsage) IsOvercommitted() bool {
	return u.FreeCount < u.Capacity/reserveDivisor-u.Capacity/guaranteedDivisor
}

// getGuaranteedCount returns how many broadcasts a credential may have at one relay while the table has any room.
func (u TableUsage) getGuaranteedCount() int {
	return max(max(u.Capacity/guaranteedDivisor, minGuaranteedCount)/u.RelayCount, 1)
}

// hasSpareRoom reports whether a credential with broadcastCount at this relay may exceed its guaranteed share.
func (u TableUsage) hasSpareRoom(broadcastCount int) bool {
	return u.FreeCount > max(broadcastCount, u.Capacity/reserveDivisor)
}
