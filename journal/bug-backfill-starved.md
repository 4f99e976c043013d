# Open: a short cut loses frames on a peer link with little spare capacity

- **Found by** an independent model tester of frame delivery.
- **How it showed:** After a cut of 2.3 s with 15 to 20% of spare capacity, 880 to 894 of 900 frames arrived, with `ErrFramesMissing`.
- **Cause:** The newest group goes first, so the oldest missed one is evicted after 15 s.
- **Fix:** None tried.
- **Test:** `TestBackfillCompletesOnAPeerLinkWithLittleSpareCapacity`, an expected failure.
