# A short cut lost frames on a peer link with little spare capacity

- **Found by** an independent model tester of frame delivery.
- **How it showed:** After a cut of 2.3 s with 15 to 20% of spare capacity, 880 to 894 of 900 frames arrived, with `ErrFramesMissing`.
- **Cause:** The newest group goes first, so the oldest missed one is evicted after 15 s.
- **Fix:** After the newest group a relay is sent the oldest. A group is kept for up to 60 s while that relay has all of the newest group and is being sent older ones.
- **Failed attempt:** Requiring such a write every 2 s failed 13 of 60 runs of the test: one write of 16 KiB uses 2 s of its spare capacity.
- **Test:** `TestBackfillCompletesOnAPeerLinkWithLittleSpareCapacity`.
- **Cost:** Such a track holds more of its 32 MiB. The median latency on a link with 75% of a track's rate stayed at 0.33 to 0.37 s.
