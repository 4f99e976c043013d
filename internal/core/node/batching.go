package node

import "github.com/relaymesh/relaymesh/internal/core/timing"

// GetNextTick returns the time beyond which the caller must not postpone a round.
func (n *Node) GetNextTick() timing.Time { return n.nextTick }

// RecordBatchingEnd precedes Run. The caller has chosen not to run before until, so that wait is no lateness.
func (n *Node) RecordBatchingEnd(until timing.Time) { n.pacer.dueAt = max(n.pacer.dueAt, until) }
