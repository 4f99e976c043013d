package quota

// broadcastOverheadBytes is the memory of a publication at its origin, without its name.
const broadcastOverheadBytes = 200

// GetCredentialTableBytes estimates the memory of the broadcasts that the session's credential publishes at this relay.
func (s *Session) GetCredentialTableBytes() int64 {
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	amounts := &s.accounts[scopeCredential].amounts
	return amounts[resourceBroadcasts]*broadcastOverheadBytes + amounts[resourceNameBytes]
}

// AddHeldBytes charges the session for memory that its end would free. A negative byteCount releases it. It takes no lock.
func (s *Session) AddHeldBytes(byteCount int) { s.heldBytes.Add(int64(byteCount)) }

// GetHeldBytes returns the sum of AddHeldBytes.
func (s *Session) GetHeldBytes() int64 { return s.heldBytes.Load() }
