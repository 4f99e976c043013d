# A cut of almost 2.5 s behind the first release causes a false end

- **Found by** the simulation's families `short-cut` and `second-cut`. It is partly fixed.
- **How it shows:** A current relay ends a live name some milliseconds before the next proof arrives.
- **Cause:** Proofs wait for a heartbeat at each relay of 0556bc2, so with a slow publisher the lease is 2 s old when the cut begins. After the cut, evidence waited up to 250 ms more for this relay's next frame.
- **Fix:** A relay sends a frame every 50 ms on a link that has been silent for 1.25 to 3 s. One schedule then failed with 1 of 100 seeds instead of 14. With that release alone it has 17 false ends in 40 runs.
- **Second fix:** A relay probed such a route only from an age of 2.25 s, which leaves less than 2.5 s of the lease. It now probes from 1.75 s, unless it is short of CPU time. The same schedule then failed with none of 3,000 seeds instead of 7.
- **Still open:** If another fault precedes the cut, the second path has delivered no proof before it is cut, because proofs follow only routes in use. Asking for it after 1 s without evidence changed nothing. Probing from 1.25 s only lowered the failures of the two schedules from 83 and 171 of 200 seeds to 40 and 124. The release alone has false ends with 81 and 171.
- **Test:** `TestShortCutBehindTheReleaseRarelyCausesAFalseEnd` and `TestShortCutBehindTheReleaseCausesNoFalseEnd`. Expected failures: `second-cut-499` and `general-60070896` in `TestRecordedSchedulesOfKnownIssues`.
- **Cost:** At most 35 further frames per link and outage. The earlier probes added 0.4% to the control bytes of 4,000 `short-cut` schedules.
