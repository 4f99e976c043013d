package relay

// CountLostPeers includes those that the list of peers shows under their dialer, until DNS or the source removes that.
func (r *Relay) CountLostPeers() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.health.lostPeers)
}
