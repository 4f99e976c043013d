# Repeated stalls made an idle relay defer starts and pings

- **Found by** an independent model tester of the fixes for overload.
- **How it showed:** Behind a relay that stalled for 0.5 s after each 0.2 s, 5,000 starts took 6.4 s instead of 2.9 s. At a stalling origin with 250 publishers, an outage of 2.3 s restarted 6 to 9 of 10 names (de8415a: none).
- **Cause:** Two regressions that took a late round for a lack of CPU time. One paused bulk work for as long as the round was late, so that pause never ended. The other spread the pings over 1.5 s.
- **Fix:** The first rule is removed. Pings are spread only if those of the late tick's predecessor took over 50 ms. The first case then passed its one run, and the second both.
- **Test:** `TestRepeatedStallsAloneDeferNoStart`, `TestStallsBetweenQuickRoundsDoNotSpreadTheProbes`.
- **Cost:** None measured.
