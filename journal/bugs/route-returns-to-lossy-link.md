# Routes returned to a link that still had heavy loss

- **Found by** the simulation's family `lossy-route`, with the seeds 60140209 and 60210083.
- **How it showed:** Beside the first release, a start took 5.1 s, and a live name ended.
- **Cause:** Routes avoided a link for 4 s after a suspension. Heavy loss need not suspend it again in that time.
- **Fix:** A heartbeat that is later than one retransmission explains restarts the 4 s. In 100 runs of 60 s with 50% loss, a route returned 58 times instead of 164.
- **What did not work:** Keeping the penalty across a new session changed the failures only from 38 to 32 in 800 runs, and was removed.
- **Still open:** The two schedules fail with 1 and 25 of 200 seeds (`TestRecordedSchedulesOfKnownIssues`). In the second, the other path has just healed and has the same penalty.
- **Test:** `TestRoutesRarelyReturnToALinkWithHeavyLoss`.
- **Cost:** None measured.
