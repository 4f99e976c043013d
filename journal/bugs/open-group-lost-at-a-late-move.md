# A viewer lost the rest of the open group when a move reached it late

- **Found by** an independent model tester's check of a client record.
- **How it showed:** A Go publisher left a draining relay itself, and its new publication reached the viewer only after the old one had ended. `Subscribe` returned nil without 2 to 22 frames, in 11 of 12 tracks.
- **Cause:** An origin completes the group that a departing publisher leaves open, so the viewer resumed at the next one.
- **Fix:** If the same production continues after a departure, the viewer resumes in its last group. None of 24 tracks then lost a frame.
- **Test:** `TestProductionThatContinuesAfterADepartureIsResumedInItsLastGroup`.
- **Cost:** That group is fetched again, and its earlier frames have `IsRepeated`.
- **Still open** where the production is unknown: behind `de8415a` in 2 of 6 runs, and behind `moq-relay` in 2 of 8 (`TestUnknownProductionThatContinuesAfterADepartureIsResumedInItsLastGroup`, expected to fail).
