package peerquic

const resetKeyPurpose = "peer stateless reset"

// followResetKey keeps the reset tokens of all sessions valid for the next process, which derives
// its key from the current credentials. It returns when the endpoint is closed.
func (e *Endpoint) followResetKey() {
	for {
		credentials, replaced := e.credentials.WatchCredentials()
		if key, err := credentials.DeriveSecret(resetKeyPurpose); err == nil {
			e.SetResetKey(key)
		} else {
			e.logger.Warn("cannot derive the stateless reset key from the new private key", "error", err)
		}
		select {
		case <-replaced:
		case <-e.openContext.Done():
			return
		}
	}
}
