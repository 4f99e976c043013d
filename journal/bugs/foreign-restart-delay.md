# A name that restarted at moq-relay within its lease started after 3.1 s

- **Found by** an independent model tester of the links, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** Subscribers saw the end 1.53 s and the start 3.05 s after the new announcement.
- **Cause:** A foreign ID has no time in it, so the new one counted as an old publication that had become reachable. It passed the gate of a takeover and then that of an end, each with evidence that is 1.35 s old.
- **Fix:** A later generation of the announced ID counts as just started, and replaces it in one step, as a publisher that reconnects to a relaymesh relay does.
- **Test:** `TestForeignNameThatRestartsWithinItsLeaseStartsInTime`.
- **Cost:** None measured.
