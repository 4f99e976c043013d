package quicloop

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// fanOut deadlines fill two cache lines.
const fanOut = 16

// connTable holds a loop's connections and their deadlines.
type connTable struct {
	list []*Conn
	// levels[0] is parallel to list. An entry of a further level is the minimum of fanOut entries of the previous one, and the
	// last level has fanOut entries. Unused entries are quic.Never. Unlike in a heap, an update touches no other connection.
	levels [][]time.Duration
}

func (t *connTable) addConn(c *Conn) {
	if len(t.levels) == 0 || len(t.list) == len(t.levels[0]) {
		t.growLevels()
	}
	c.tableIndex, t.list = len(t.list), append(t.list, c)
}

// growLevels doubles the capacity.
func (t *connTable) growLevels() {
	previous := t.levels
	t.levels = nil
	for count := max(2*len(t.list), fanOut); count > 1; {
		count = (count + fanOut - 1) / fanOut
		t.levels = append(t.levels, slices.Repeat([]time.Duration{quic.Never}, count*fanOut))
	}
	for index := range t.list {
		t.setDeadline(index, previous[0][index])
	}
}

func (t *connTable) removeConn(c *Conn) {
	last := len(t.list) - 1
	t.setDeadline(c.tableIndex, t.levels[0][last])
	t.setDeadline(last, quic.Never)
	t.list[c.tableIndex] = t.list[last]
	t.list[c.tableIndex].tableIndex, t.list[last] = c.tableIndex, nil
	t.list = t.list[:last]
}

func (t *connTable) setDeadline(index int, deadline time.Duration) {
	for _, level := range t.levels {
		if level[index] == deadline {
			return
		}
		level[index] = deadline
		index /= fanOut
		deadline = slices.Min(level[index*fanOut:][:fanOut])
	}
}

func (t *connTable) getEarliestDeadline() time.Duration {
	if len(t.levels) == 0 {
		return quic.Never
	}
	return slices.Min(t.levels[len(t.levels)-1])
}

// takeDueConn returns a connection whose deadline has expired at now, or nil. It clears that deadline.
func (t *connTable) takeDueConn(now time.Duration) *Conn {
	earliest, index := t.getEarliestDeadline(), 0
	if earliest > now {
		return nil
	}
	for _, level := range slices.Backward(t.levels) {
		index = index*fanOut + slices.Index(level[index*fanOut:][:fanOut], earliest)
	}
	t.setDeadline(index, quic.Never)
	return t.list[index]
}
