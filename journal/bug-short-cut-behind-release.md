# A cut of almost 2.5 s behind the first release causes a false end

- **Found by** the simulation's families `short-cut` and `second-cut`. It is partly fixed.
- **How it shows:** A current relay ends a live name some milliseconds before the next proof arrives.
- **Cause:** Proofs wait for a heartbeat at each relay of 0556bc2, so with a slow publisher the lease is 2 s old when the cut begins. After the cut, evidence waited up to 250 ms more for this relay's next frame.
- **Fix:** A relay sends a frame every 50 ms on a link that has been silent for 1.25 to 3 s. One schedule then failed with 1 of 100 seeds instead of 14. With that release alone it has 17 false ends in 40 runs.
- **Still open:** If another fault precedes the cut, the second path has delivered no proof before it is cut, because proofs follow only routes in use. Asking for it after 1 s without evidence changed nothing. The release alone fails four of five such schedules too.
- **Test:** `TestShortCutBehindTheReleaseRarelyCausesAFalseEnd`. Expected failures: `TestShortCutBehindTheReleaseCausesNoFalseEnd`, and `second-cut-499` and `general-60070896` in `TestRecordedSchedulesOfKnownIssues`.
- **Cost:** At most 35 further frames per link and outage.
