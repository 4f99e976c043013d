# The successor of a probed foreign publisher waited for its lease

- **Found by** a model tester of the clients. Version 0.4 does not have it.
- **How it showed:** A publisher at `moq-relay` followed another after 0.5 s, with a lower random ID. If the first had just taken over, the second started after 4.4 to 5.7 s: 8 of 8 names, and 13 of 30 with Go publishers.
- **Cause:** A successor replaces a publication once its evidence is as new as that one's. A query's evidence is 1.35 s old and a probe's is not, so that became true only at a later stamp, which reviewed nothing.
- **Fix:** The successor awaits that evidence. Both cases then had no start after 3 s, in one run each.
- **Test:** `TestSuccessorOfAProbedForeignPublisherStartsInTime` takes 5.75 s without the fix. The simulation did not show it in 24 seeds of that sequence.
- **Cost:** The origin's stamps are expedited for up to 3 s. 4,200 schedules with external relays fail at the same five seeds before and after, and have 20,403 restarts instead of 20,389.

## What remains

| Case | Cause | Test |
| --- | --- | --- |
| On a path of 0.6 s, a successor whose probes do not count starts after 3.9 to 4.2 s, whichever ID is higher. Go publishers start in time. | [The gap](../takeover-gap.md) needs evidence from 0.4 s after the end, which arrives 1.35 s and a round trip old. Version 0.4 had no gap, and reappearances instead. | `TestForeignSuccessorWithoutProbesStartsInTimeOnALongPath` |
| A publisher that returns at another `moq-relay` starts after 3 to 4.5 s, as with 0.4. | It waits for the lease and then for the gate. | `TestPublisherThatReturnsAtAnotherExternalRelayStartsInTime` |

Neither was attempted. Newer evidence at the first would start a vanished publisher. In the second, a publication that no border lists may only be changing borders, so a standby at another origin proves no departure.
