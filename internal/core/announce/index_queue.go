package announce

// indexQueue is a FIFO queue of publications. Those of a table or a storm mostly have consecutive indexes, so it holds runs.
type indexQueue []indexRun

type indexRun struct{ first, last uint32 }

const indexRunBytes = 8

func (q *indexQueue) pushIndex(index uint32) {
	if count := len(*q); count > 0 && (*q)[count-1].last+1 == index {
		(*q)[count-1].last = index
	} else {
		*q = append(*q, indexRun{index, index})
	}
}

// popIndex requires a queue that is not empty.
func (q *indexQueue) popIndex() (index uint32) {
	run := &(*q)[0]
	if index = run.first; index == run.last {
		*q = (*q)[1:]
	} else {
		run.first++
	}
	return index
}
