package driver

// queue is first in, first out. It allocates only when it grows.
type queue[Item any] struct {
	items      []Item
	firstIndex int
}

func (q *queue[Item]) getLength() int { return len(q.items) - q.firstIndex }

func (q *queue[Item]) pushItems(items ...Item) {
	if q.firstIndex > len(q.items)/2 {
		length := copy(q.items, q.items[q.firstIndex:])
		clear(q.items[q.firstIndex:])
		q.items, q.firstIndex = q.items[:length], 0
	}
	previous := q.items
	if q.items = append(q.items, items...); cap(q.items) != cap(previous) {
		clear(previous) // It can be an array of the queue's owner.
	}
}

// popItem requires that the queue is not empty.
func (q *queue[Item]) popItem() (item Item) {
	item, q.items[q.firstIndex] = q.items[q.firstIndex], item
	q.firstIndex++
	return item
}

// getItems returns the items in order. They are valid until the next push.
func (q *queue[Item]) getItems() []Item { return q.items[q.firstIndex:] }
