package relay

import "slices"

// fairQueue serves credentials in turn, the sessions of each credential in turn, and the items of each session
// in order. An item thus waits for one turn of each other credential, however many sessions that has. The zero value is empty.
type fairQueue[Item any] struct {
	credentials  fifo[*credentialTurns[Item]]
	byCredential map[string]*credentialTurns[Item]
	itemCount    int
}

// credentialTurns has the sessions of a credential that have items.
type credentialTurns[Item any] struct {
	credential string
	sessions   fifo[*fifo[Item]]
}

func (q *fairQueue[Item]) hasItems() bool { return q.itemCount > 0 }

// pushItem takes sessionItems, which belongs to one session and to q.
func (q *fairQueue[Item]) pushItem(credential string, sessionItems *fifo[Item], item Item) {
	q.itemCount++
	if sessionItems.pushItems(item); sessionItems.countItems() > 1 {
		return
	}
	turns := q.byCredential[credential]
	if turns == nil {
		if turns = (&credentialTurns[Item]{credential: credential}); q.byCredential == nil {
			q.byCredential = map[string]*credentialTurns[Item]{}
		}
		q.byCredential[credential] = turns
		q.credentials.pushItems(turns)
	}
	turns.sessions.pushItems(sessionItems)
}

func (q *fairQueue[Item]) popItem() Item {
	q.itemCount--
	turns := q.credentials.popItem()
	sessionItems := turns.sessions.popItem()
	item := sessionItems.popItem()
	if sessionItems.hasItems() {
		turns.sessions.pushItems(sessionItems)
	}
	if turns.sessions.hasItems() {
		q.credentials.pushItems(turns)
	} else {
		delete(q.byCredential, turns.credential)
	}
	return item
}

// divideBytes returns the size of each of turnCount turns that share totalBytes.
func divideBytes(totalBytes, turnCount, minBytes, maxBytes int) int {
	return min(max(totalBytes/max(turnCount, 1), minBytes), maxBytes)
}

// fifo is a queue that reuses its memory. The zero value is empty.
type fifo[Item any] struct {
	items      []Item
	firstIndex int
}

func (q *fifo[Item]) hasItems() bool          { return q.firstIndex < len(q.items) }
func (q *fifo[Item]) countItems() int         { return len(q.items) - q.firstIndex }
func (q *fifo[Item]) peekItem() Item          { return q.items[q.firstIndex] }
func (q *fifo[Item]) pushItems(items ...Item) { q.items = append(q.items, items...) }

func (q *fifo[Item]) popItem() Item {
	item := q.peekItem()
	if q.firstIndex++; 2*q.firstIndex >= len(q.items) {
		q.items, q.firstIndex = slices.Delete(q.items, 0, q.firstIndex), 0
	}
	return item
}
