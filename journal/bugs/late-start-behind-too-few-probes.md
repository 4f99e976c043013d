# A name started again late on a long path through 0.3 (K91)

- **Found by** the family `short-cut`: its schedules 2849 and 3288 failed with 7.9% and 5.4% of 1,000 run seeds, so any change of a link's packets could flip them.
- **How it showed:** After a cut that ended a name, the last relay of a line of 0.95 s started it 3.0 to 3.3 s later. The same line with only 0.3 failed with 0.5%, and with only current relays with 0.2%.
- **Cause:** Evidence needs the round trips of the path and the publisher, and a tick: up to 2.96 s here. The adapter for 0.3 added two waits.
  It repeated its answer to a probe for two stamps, but a relay of 0.3 in mid-path probes only once a second, so every second pair of stamps waited for that relay's heartbeat.
  And it probed twice a second. An origin of 0.3 passes on a publisher's answer between ticks only for a probe, and a lost proof blocks the control stream until later packets reveal the loss.
- **Fix:** An answer is repeated for five stamps. In a mesh with a path of 400 ms, probes are repeated in each stamp round while the set is expedited.

| Failures in 1,000 seeds | 2849 | 3288 |
| --- | --- | --- |
| Before | 79 | 54 |
| Five repetitions | 83 | 28 |
| And a probe per tick | 16 | 20 |
| Or one per stamp round | 3 | 21 |
| The same, but none while the origin has a slow publisher (chosen) | 6 | 4 |

- **What failed:** Frequent probes at first made starts up to 1.2 s late. Each makes an origin of 0.3 stamp, and a stamp between ticks passes the last answer of a slow publisher, which then stays slow.
- **Still open:** About 0.5% of the seeds, of which those of 3288 are under 10 ms late. That is the rate without mixed versions.
- **Test:** `TestStartAfterACutOfALongPathThroughTheReleaseIsRarelyLate`
- **Cost:** 23 to 30% more control bytes in these two schedules. A mesh without such a path gets only the three further proofs per probe.
