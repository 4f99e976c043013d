# Open: the next publication cuts the last frames on a slow link

- **Found by** an independent model tester of frame delivery.
- **How it showed:** Two consecutive `publish` commands exited with 0. A viewer that was 2 s behind lost over 4,000 of 20,000 lines, and logged nothing.
- **Cause:** Relays and clients give up an incomplete track 0.5 s after its end once another publication is shown.
- **Fix:** None tried. The next subscription would have to run beside the ending one, and queue behind it.
- **Test:** `TestLastFramesOnASlowLinkSurviveTheNextPublication`, an expected failure.
