# A detour beside the first release came too late for the lease

- **Found by** the simulation, with the seeds 42360053 and 50001404.
- **How it showed:** Current relays ended a live name after a kill or a pause, although a path through a relay of 0556bc2 worked. The first schedule failed with 43 of 200 seeds.

| Cause | Fix |
| --- | --- |
| Relays behind a failure keep their claims and report the loss in a distance. That distance stops at a relay whose fastest path passes the release, so the release kept a dead route and supplied no other. | Such a relay withdraws the route. |
| The release allows twice a path's cost for the answer to a probe, which is 40 s behind a backup link. The seed 8005513 had false ends in 60 of 60 runs, and none with that release alone. | A relay on such a path withdraws a route whose evidence has stopped. |
| Other peers were asked only when the evidence was 3 s old. | They are asked from 2.25 s if no evidence has arrived for 1 s, unless the relay is short of CPU time. |
| A detour needed evidence from after the detection of the failure, which cost a round trip. | Evidence that is 1 s newer than the failed route's suffices. |
| A request that was cancelled and repeated withdrew the claim that it had just brought. | It stays while an announced name has no route. A first claim that only awaits its proof causes none. |
| Each proof that crossed a link with 70% loss moved the route back from a working detour, whose claims were then withdrawn. | A working route stays for 2.5 s after a failure, and the previous one is [kept in reserve](release-hop-list.md). `lossy-route-60210083` fails with 9 of 300 seeds instead of 38, and `lossy-route-60140209` with none instead of 3. |

- **What did not work:** At first, a peer whose fastest path was only too deep counted as having lost its path. A route at the hop limit then alternated for good (`general-63021580`).
- **Test:** `TestRecordedSchedulesPass/general-42360053` and `general-50001404`, and `TestReplay/release-behind-backup-link.jsonl`.
- **Cost:** Together with the earlier request for fewest hops, 4,000 general schedules had 3.6% more announce bytes. `detour` and `lossy-route` had 2.5 to 3% fewer.
