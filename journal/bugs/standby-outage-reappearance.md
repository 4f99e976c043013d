# A standby that ended during an outage of 1 to 3 s started afterwards

- **Found by** an independent model tester of the fixes.
- **How it showed:** Up to 80 of 90 names returned for up to 1.2 s after both publishers had left.
- **Cause:** One hold covered all names of a session, so it had to end before it cost an announced name its lease.
- **Fix:** Standbys have evidence of their own, as standby-end-is-lost.md describes. Announced names need no hold after such an outage.
- **Failed attempt:** A hold of up to a lease for a session with only standbys left out mixed sessions, and caused standby-hold-prolonged-by-ends.md.
- **Test:** `TestStandbyWhoseEndAwaitsARetransmissionDoesNotStart`, `TestStandbyBesideAnAnnouncedNameDoesNotStartAfterAnOutage`.
- **Cost:** Such a standby starts only once its session has repeated what was lost.
