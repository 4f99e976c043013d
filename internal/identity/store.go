package identity

import (
	"fmt"
	"sync/atomic"
)

// Store holds a running relay's credentials. Listeners read it at each handshake.
type Store struct {
	current atomic.Pointer[storeEntry]
}

type storeEntry struct {
	credentials *Credentials
	replaced    chan struct{}
}

// NewStore returns a store that holds credentials.
func NewStore(credentials *Credentials) *Store {
	store := &Store{}
	store.current.Store(&storeEntry{credentials, make(chan struct{})})
	return store
}

// GetCredentials returns the current credentials.
func (s *Store) GetCredentials() *Credentials { return s.current.Load().credentials }

// WatchCredentials returns the current credentials, and a channel that is closed when they are replaced.
func (s *Store) WatchCredentials() (*Credentials, <-chan struct{}) {
	entry := s.current.Load()
	return entry.credentials, entry.replaced
}

// ReplaceCredentials makes later handshakes use credentials, which must have the
// same name: a running relay cannot change its ID.
func (s *Store) ReplaceCredentials(credentials *Credentials) error {
	if currentName := s.GetCredentials().Name; credentials.Name != currentName {
		return fmt.Errorf("the new certificate names relay %q, expected %q: a new name needs a restart", credentials.Name, currentName)
	}
	close(s.current.Swap(&storeEntry{credentials, make(chan struct{})}).replaced)
	return nil
}
