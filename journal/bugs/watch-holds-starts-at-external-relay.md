# Open: `Watch` at `moq-relay` lacks live names for 8 s after an outage

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** After a cut of 4.5 s of the client's link, a live name started 8.1 s after the repair. At a current relay it took 1.2 to 1.7 s.
- **Cause:** A relay without leases gives no proof that a publisher was heard after the client's own end of its name. `holdStartLocked` therefore waits until that relay would have ended a stale one.
- **Fix:** None was tried. An earlier start could be the reappearance of a publisher that has left, which is worse than a late one.
- **Test:** `TestWatchStartsInTimeAfterAnOutageAtARelayWithoutLeases` is expected to fail.
