package routing

// IsReceivingTable reports whether publications from before this relay's links still wait for their claims or their first evidence.
// Single starts do not count, and neither does an origin whose claims have stopped arriving.
func (t *Table) IsReceivingTable() bool {
	for _, o := range t.origins {
		if !o.isLocal() && o.announced.IsEmpty() && (o.isAwaitingClaims || !o.waiting.IsEmpty()) && t.isFresh(o.progressAt) {
			return true
		}
	}
	return t.HasQueuedReviews() || t.FindMaxArrivingID() != 0
}
