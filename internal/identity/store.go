package identity

import (
	"fmt"
	"sync/atomic"
)

// Store holds a running relay's credentials. Listeners read it at each
// handshake, so a replacement disturbs no established session.
type Store struct {
	current atomic.Pointer[Credentials]
}

// NewStore returns a store that holds credentials.
func NewStore(credentials *Credentials) *Store {
	store := &Store{}
	store.current.Store(credentials)
	return store
}

// GetCredentials returns the current credentials.
func (s *Store) GetCredentials() *Credentials { return s.current.Load() }

// ReplaceCredentials makes later handshakes use credentials, which must have the
// same name: a running relay cannot change its ID.
func (s *Store) ReplaceCredentials(credentials *Credentials) error {
	if currentName := s.GetCredentials().Name; credentials.Name != currentName {
		return fmt.Errorf("the new certificate names relay %q, expected %q: a new name needs a restart", credentials.Name, currentName)
	}
	s.current.Store(credentials)
	return nil
}
