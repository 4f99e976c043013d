# A standby that ended during an outage of 1 to 3 s started afterwards

- **Found by** an independent model tester of the fixes.
- **How it showed:** Up to 80 of 90 names returned for up to 1.2 s after both publishers had left.
- **Cause:** The limit of the hold on a returning session's evidence counts from its last evidence, so it had already passed.
- **Fix:** A session that has only standbys is held for up to a lease, since it has no announced name to lose. The tester then had 0 of 90 in six settings. A session with both kinds of names keeps the short limit, and so this bug.
- **Test:** `TestStandbyThatEndsDuringAnOutageOfSecondsDoesNotStart`.
- **Cost:** Such a standby starts only once its session can send again.
