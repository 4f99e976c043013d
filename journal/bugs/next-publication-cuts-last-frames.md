# The next publication cut the last frames on a slow link

- **Found by** an independent model tester of frame delivery.
- **How it showed:** Two consecutive `publish` commands exited with 0. A viewer that was 2 s behind lost over 4,000 of 20,000 lines, and logged nothing.
- **Cause:** Relays and clients give up an incomplete track 0.5 s after its end once another publication is shown.
- **Fix:** Relays finish every subscription that has a delivery report. `Subscribe` subscribes to the next publication at once, and holds its frames behind the previous one's, within the maximum latency.
  An origin also sends the whole frames of a group that its publisher has left open.
- **Test:** `TestConsecutivePublishCommandsDeliverBothInputsOverASlowLink`, `TestLastFramesOnASlowLinkSurviveTheNextPublication`, `TestOpenGroupOfAPublisherThatHasLeftCrossesASlowLink`.
- **Cost:** A slow viewer reaches a live restart up to 5 s later.
