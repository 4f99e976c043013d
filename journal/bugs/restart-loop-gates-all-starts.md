# A name that restarts in a loop delays the starts of all names

**Found** when an event count of an unrelated test changed.

**Cause.** A name keeps at most 16 tombstones. Freeing the oldest raised the table's `freedGate`, which every new publication inherits, although a sibling kept that gate.
While one tenant restarted one name, each start at each relay thus waited for new evidence, for up to a tick.

**Fix.** A gate counts as forgotten only if no sibling keeps it.

**Test.** `TestNameThatRestartsInALoopDelaysNoOtherStart` in `internal/core/claims`.
