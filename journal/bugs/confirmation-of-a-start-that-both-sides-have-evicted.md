# `Shutdown` confirmed the start of an ordered track that the publisher and its origin had both evicted

- **Found by** the media simulation, in 1 of 30,000 schedules with small caches.
- **How it showed:** The origin acknowledged at once. An edge then requested the first groups again, and its viewer lost them.
- **Cause:** The origin counted an eviction only within the offered ranges, and the publisher's own limit had removed those groups from them.
- **Fix:** For an ordered log, any eviction by a limit in the 15 s before its end counts, so the publisher stays and learns of the request in vain.
- **Test:** Seed 420232 of `TestRecordedSchedulesWithEvictions`.
- **Cost:** Such a publisher waits for its viewers, as it already did if only the origin had evicted.
