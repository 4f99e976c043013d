package quic

const (
	minDequeCapacity = 8
	// maxIdleDequeCapacity is the capacity above which a nearly empty deque shrinks.
	maxIdleDequeCapacity = 256
)

// deque is a FIFO queue whose elements keep the index that they were given: the count of earlier pushes.
type deque[Element any] struct {
	ring       []Element // Its length is a power of two.
	start, end int64
}

func (d *deque[Element]) getLength() int { return int(d.end - d.start) }

// getElement requires start <= index < end. The pointer is valid until the next push or pop.
func (d *deque[Element]) getElement(index int64) *Element {
	return &d.ring[index&int64(len(d.ring)-1)]
}

func (d *deque[Element]) pushBack(element Element) {
	if d.getLength() == len(d.ring) {
		d.resizeRing(max(2*len(d.ring), minDequeCapacity))
	}
	*d.getElement(d.end) = element
	d.end++
}

func (d *deque[Element]) popFront() (element Element) {
	front := d.getElement(d.start)
	element, *front = *front, element
	if d.start++; len(d.ring) > maxIdleDequeCapacity && d.getLength() < minDequeCapacity {
		d.resizeRing(maxIdleDequeCapacity)
	}
	return element
}

func (d *deque[Element]) removeAll() { d.ring, d.start = nil, d.end }

func (d *deque[Element]) resizeRing(capacity int) {
	previous := *d
	d.ring = make([]Element, capacity)
	for index := d.start; index < d.end; index++ {
		*d.getElement(index) = *previous.getElement(index)
	}
}

// DropFront removes the first count elements of a FIFO queue. Once that is empty, a short array is kept and a long one freed.
func DropFront[Element any](queue []Element, count int) []Element {
	switch clear(queue[:count]); {
	case count < len(queue):
		return queue[count:]
	case cap(queue) <= minDequeCapacity:
		return queue[:0]
	}
	return nil
}
