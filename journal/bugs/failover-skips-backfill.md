# A failover lost frames that the origin still had

- **Found by** an independent model tester of the clients.
- **How it showed:** If the fallback relay already had a viewer of the track, 10 to 40 frames never arrived. With no fault, such a relay reported cached groups of the origin as dropped.
- **Cause:** The requested range counted as unused group numbers, because the first cached group was older than 2 s.
- **Fix:** The age of a gap counts from when it was requested or last shrank, and not while the previous upstream delivers.
- **Test:** `TestRerouteBackfillsATrackThatIsOlderThanTheGapTimeout`.
- **Cost:** None measured.
