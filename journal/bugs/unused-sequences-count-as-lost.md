# A clean restart of a Go publisher at `moq-relay` gave `ErrFramesMissing`

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** The publisher produced a second track, and restarted a name with a pause of 8 s. All 79 frames arrived, but the completion gave `ErrFramesMissing`.
- **Cause:** Each production began above the groups of all tracks, so its numbers jumped. `moq-relay` passes on no production, and the viewer took the unused numbers for groups that an outage had lost.
- **Fix:** The production after an interrupted one continues its group numbers, as it did for a publisher with one track.
- **Rejected:** Taking a foreign end for a departure in the viewer would hide the loss in a real outage, which `moq-relay` announces in the same way.
- **Test:** `TestNextProductionOfAnInterruptedTrackSkipsNoSequence`.
- **Cost:** 8 bytes for each of up to 65,536 recorded ends. Numbers still jump for a track whose end was evicted, or whose name goes to another publisher.
