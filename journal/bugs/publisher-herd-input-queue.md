# A herd of publishers ends another tenant's broadcast

**Found** by a model tester: 600 sessions published 2,500 names each, and another tenant's broadcast ended although its frames never paused.

**Cause.** That tenant's input waited in one queue behind 64 KiB of each other session, and its ping answers do not count while it has unread input.

**Fix.** [Fair turns](../fair-turns.md).

**Tests.** `TestShortInputWaitsForLittleOfAHerd` and `TestHerdOfNewPublishersIsReadAFewSessionsAtATime` in `internal/relay`.
