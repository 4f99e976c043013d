package quota

const (
	// guaranteedCount is how many broadcasts a credential may have at one relay while the table has any room.
	guaranteedCount = 1000
	// One credential leaves 1/marginDivisor of the table free, even with guaranteedCount broadcasts at every other relay.
	marginDivisor = 20
)

// RefusalTableShare is the refusal of a start that would leave other credentials no room.
var RefusalTableShare = &Refusal{ReasonTableShare, "the credential has used its share of the routing table (max-broadcasts)", new(resourceBroadcasts)}

// TableUsage describes the routing table, which the clients of RelayCount relays fill.
type TableUsage struct{ Capacity, FreeCount, RelayCount int }

// IsOvercommitted reports whether relays have together admitted more than each would have with knowledge of the others.
func (u TableUsage) IsOvercommitted() bool { return u.FreeCount < u.Capacity/marginDivisor }

// hasSpareRoom reports whether a credential with broadcastCount at this relay may exceed guaranteedCount.
// No relay knows what a credential publishes at the others, so each keeps a reserve for all their guarantees.
func (u TableUsage) hasSpareRoom(broadcastCount int) bool {
	reserveCount := min(u.RelayCount*guaranteedCount+u.Capacity/marginDivisor, u.Capacity/2)
	return u.FreeCount > max(broadcastCount, reserveCount)
}
