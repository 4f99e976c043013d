# A loss behind an earlier release was returned as a plain reset

- **Found by** an independent model tester of the fixes.
- **How it showed:** `Subscribe` returned a reset with code 26, which did not match `ErrFramesMissing`.
- **Cause:** That code reports a loss to a relay without delivery reports, which passes it on. The client did not translate it.
- **Fix:** It does.
- **Test:** `TestSubscribeSharesACoveringWatchAndReportsRefusals`.
- **Cost:** None.
