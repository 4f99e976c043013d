# A slow viewer of an ordered track delayed the others

- **Found by** a model tester that wrote none of the code.
- **How it showed:** A viewer without a limit was up to 3.5 s late beside one with half the track's rate.
- **Cause:** The relay's refetches of 16 MiB were older, and so went before live frames.
- **Fix:** A frame of less than 1 s goes before positions that are requested again. The fast viewer was then at most 0.8 s late.
- **Test:** `TestSlowViewerOfAnOrderedTrackDelaysNoOther`.
- **Cost:** The slow viewer gets only the spare bandwidth. The uplink still carries its refetches: 188 MB for a track of 150 MB.
