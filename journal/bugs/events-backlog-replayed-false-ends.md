# `events` replayed the false ends of an isolated relay after a webhook outage

- **Found by** an independent model tester.
- **How it showed:** 5,000 ends and 5,000 recoveries of names that no other relay had ended.
- **Cause:** A blocked output stopped the reading of the stream, and so of the state of its relay. The history was later read without that context.
- **Fix:** The streams are always read at once. The merged events wait in the command, which keeps only the differences after 200,000.
- **Test:** `TestFaultsOfFollowedRelaysEndNoLiveBroadcast`, `TestFullBacklogKeepsTheDirectoryExact`.
- **Cost:** Memory of the command for up to 200,000 events.
