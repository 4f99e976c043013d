# One tenant's retries delayed another's subscriptions

- **Found by** an independent model tester of access and limits.
- **How it showed:** Requests for an absent name delayed a first frame by 55 s at an idle relay. In another case the first 16 requests of a session took up to 24 s.
- **Cause:** All tenants shared one queue, which charged absent names and cancelled requests, and output to watchers kept its rate low. A packet with more than 16 requests never fitted a session's own burst. Waiting requests also held the slots of the session's own groups.
- **Fix:** Sessions and grants take turns in that queue, and only a request that adds a broadcast waits. Output to watchers does not count. One token admits a whole packet, and the rest is owed. Groups have their own slots.
- **Test:** `TestRequestsForAnAbsentNameDoNotWaitForAdmission`, `TestBacklogOfOneTenantDoesNotDelayTheAdmissionOfAnother`, `TestFullPacketOfRequestsNeedsNoSharedTokens`, `TestWaitingRequestsOfAPublisherDoNotStallItsFrames`.
- **Cost:** A session can be 80 requests ahead of its rate. The two delays were 0.03 s and 40 ms.
