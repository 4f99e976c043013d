# A viewer froze after its origin's crash and quick restart

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** The origin was killed and restarted, and its Go publisher reconnected over 0.5 s later. A viewer got no frame for 1.6 to 2.0 s after that, and logged that last frames may be lost.
  If the publisher's new relay drained meanwhile, the viewer lost 2 to 37 lines that the publisher still had.
- **Cause:** The restarted origin ends its previous publications, which looks like a departure. `Subscribe` held the next publication for a delivery report that could not come, and requested the missed groups only afterwards, when that publication had been replaced too.
- **Fix:** The ended subscription closes as soon as a live later one delivers the same production, if it has no end notice and has been silent for 0.5 s. The later one fetches the missed groups, or reports their loss.
- **Failed attempt:** The first version required a known departure. A viewer at the crashed relay learns of none, and still froze in 9 of 9 runs and lost lines in 3. It now loses none in 27 runs.
- **Test:** `TestContinuedProductionDoesNotWaitForTheReportOfACrashedOrigin`, `TestContinuedProductionDoesNotWaitForAResumptionAfterTheViewersRelayCrashed`. In 21 runs on real processes, 18 of them with that drain after 0 to 0.7 s, the first frame came within 0.4 s, no line was lost and nothing was logged.
- **Cost:** None measured.
