package forward

import "container/heap"

// minHeap returns the item with the lowest key first.
type minHeap[Item any] []heapEntry[Item]

type heapEntry[Item any] struct {
	key  int64
	item Item
}

// pushItem and popItem use heap.Fix, because heap.Push and heap.Pop would allocate each entry.
func (h *minHeap[Item]) pushItem(key int64, item Item) {
	*h = append(*h, heapEntry[Item]{key, item})
	heap.Fix(h, len(*h)-1)
}

func (h *minHeap[Item]) popItem() Item {
	item, lastIndex := (*h)[0].item, len(*h)-1
	(*h)[0], (*h)[lastIndex] = (*h)[lastIndex], heapEntry[Item]{}
	if *h = (*h)[:lastIndex]; lastIndex > 0 {
		heap.Fix(h, 0)
	}
	return item
}

func (h *minHeap[Item]) Len() int           { return len(*h) }
func (h *minHeap[Item]) Less(i, j int) bool { return (*h)[i].key < (*h)[j].key }
func (h *minHeap[Item]) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *minHeap[Item]) Push(any)           { panic("use pushItem") }
func (h *minHeap[Item]) Pop() any           { panic("use popItem") }
