# A standby that kept ending other names started late

- **Found by** an independent model tester of the core, before any release had it.
- **How it showed:** After 400 ms of loss, a session that ended a name every 40 ms started its standby after 3.7 to 3.9 s.
- **Cause:** Each end prolonged the hold that followed a missed ping.
- **Fix:** That hold is gone (standby-end-is-lost.md). The one after an outage of 3 s ends once nothing is undelivered, whatever the client ends meanwhile.
- **Test:** `TestStandbyStartsWhileItsSessionKeepsEndingOtherNames`.
