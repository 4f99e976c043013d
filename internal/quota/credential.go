package quota

// GetCredential returns the argument of OpenSession.
func (s *Session) GetCredential() string { return s.credential }

// GetBroadcastShare returns the session's part of the broadcasts that its credential publishes at this relay, from 0 to 1.
func (s *Session) GetBroadcastShare() float64 {
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	getCount := func(index scope) float64 { return float64(s.accounts[index].amounts[resourceBroadcasts]) }
	return getCount(scopeSession) / max(getCount(scopeCredential), 1)
}
