# The successor of a foreign publisher starts after more than 5 s

- **Found by** an independent model tester as a lead, which a model developer reproduced on relay processes. `moq-relay` was the unmodified 0.17.10.
- **How it shows:** Over three links with round trips of 150 ms, 11 of 48 successors started after 5.05 to 5.35 s. Over two links of 20 or 200 ms, the slowest of 96 took 4.9 s.
- **Cause:** A foreign end is only a withdrawal, and foreign IDs are random. A successor with a lower ID waits for its predecessor's lease.
  It then passes the gate with evidence that counts as 1.35 s old, and that has to cross the path.
- **Failed attempt:** An unrouted publication ended as soon as another foreign one of the same origin had a route. Still 3 of 48 took over 5 s, and clean departures took up to 4.9 s.
  Why the rule ended so few names early was not traced. It would also end a name within its lease.
- **Test:** `TestForeignSuccessorStartsInTimeOnALongPath` in `interop/moqrelay`. It was fixed by [proxy sets](../proxy-sets.md), and [again](foreign-successor-is-late-after-the-gap.md) after takeovers got their gap.
