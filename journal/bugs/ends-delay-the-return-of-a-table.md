# Occasional ends delayed the return of a large table

- **Found by** an independent model tester of the core, before any release had it.
- **How it showed:** 20,000 names returned from an outage over 1 Mbit/s, while their session ended two names a second. The last started after 6.3 s.
- **Cause:** Each end restarted the wait, so the names needed their whole listing.
- **Fix:** The wait ends once the listing outpaces the announce stream, as it does for standbys. The last name starts after 1.5 s.
- **Test:** `TestOccasionalEndsDoNotDelayTheReturnOfALargeTable`.
- **Cost:** None is known.
