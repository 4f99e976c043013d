# A stopped log answered for groups that its MoQT publisher still had

- **Found by** a model tester.
- **How it showed:** For 15 s after the last viewer had left, a subscription with a start silently lacked its first groups, and FETCH found none.
- **Cause:** A viewer with a start accepted any ended log, also one that the origin had stopped for lack of demand.
- **Fix:** Such a viewer skips a stopped log of an adapter while the publication is announced. Its next query states no group, because the origin would take that for a move, and restart the name if the publisher were behind it.
- **Test:** `TestFetchFromAStoppedMoQTTrackReachesThePublisher`.
- **Cost:** The groups of the stopped log are fetched again, and are unknown if the publisher serves no FETCH.
