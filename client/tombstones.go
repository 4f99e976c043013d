package client

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
)

const (
	// staleLimit is how long any relay can show a publication after its publisher has left.
	staleLimit = 5 * time.Second
	// tombstoneLifetime is far above staleLimit.
	tombstoneLifetime = time.Minute
)

type publicationKey struct {
	name string
	id   uint64
}

// lostEnd is the latest end of a name. Each of its publishers may have left silently before that.
type lostEnd struct {
	reporter         *moqclient.Session // Nil if the client itself or an ID stream ended the publication.
	endTime          time.Time
	maxPublicationID uint64 // Of the publications that have ended.
}

// tombstoneMap holds publications that have ended, each for at least
// tombstoneLifetime. It discards a whole generation at a time and needs no timer.
type tombstoneMap[Value any] struct {
	newer, older map[publicationKey]Value
	rotationTime time.Time
}

func (m *tombstoneMap[Value]) setValue(key publicationKey, value Value, now time.Time) {
	if now.Sub(m.rotationTime) > tombstoneLifetime {
		m.newer, m.older, m.rotationTime = map[publicationKey]Value{}, m.newer, now
	}
	m.newer[key] = value
}

func (m *tombstoneMap[Value]) getValue(key publicationKey) (value Value, isPresent bool) {
	if value, isPresent = m.newer[key]; !isPresent {
		value, isPresent = m.older[key]
	}
	return value, isPresent
}

// tombstoneSet holds the publications whose publisher has left.
type tombstoneSet struct{ tombstoneMap[struct{}] }

func (s *tombstoneSet) addKey(key publicationKey, now time.Time) { s.setValue(key, struct{}{}, now) }

func (s *tombstoneSet) hasKey(key publicationKey) bool {
	_, isPresent := s.getValue(key)
	return isPresent
}

func (c *Client) hasPublisherLeft(name string, publicationID uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tombstones.hasKey(publicationKey{name: name, id: publicationID})
}
