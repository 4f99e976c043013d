package cpuload

import "time"

// The kernel balances the weights of run queues, and does not look for an idle processor at a wake-up once most are busy. Beside threads
// of a higher priority it thus leaves dozens of relays on one processor for seconds, while others idle. See journal/processor-migration.md.

// migrationDelay is the wait for one processor after which a thread tries another. No round of a relay needs that much CPU time.
const migrationDelay = 100 * time.Millisecond

// Migrator moves an event loop away from a processor on which it starves. The zero value is ready to use. Only that loop may call it.
type Migrator struct {
	dueAt time.Duration
	// cpuTime is the result of ReadCPUTime at measuredAt.
	measuredAt, cpuTime time.Duration
}

// SetDueTime records when the next round of the loop should begin.
func (m *Migrator) SetDueTime(dueAt time.Duration) { m.dueAt = dueAt }

// MigrateIfStarved may be called at any step of the loop.
func (m *Migrator) MigrateIfStarved(now time.Duration) {
	if m.isStarved(now, ReadCPUTime) {
		leaveProcessor()
	}
}

// isStarved is true at most once per migrationDelay, and not for a loop that is late because it has been running.
func (m *Migrator) isStarved(now time.Duration, readCPUTime func() time.Duration) bool {
	if now-max(m.dueAt, m.measuredAt) < migrationDelay {
		return false
	}
	previous := *m
	m.measuredAt, m.cpuTime = now, readCPUTime()
	return m.cpuTime-previous.cpuTime < (now-previous.measuredAt)/4
}
