# `Subscribe` waited forever for a track that had ended during a cut

- **Found by** an independent model tester of the clients.
- **How it showed:** The only peer link was cut for 7 s. The publisher completed its track and left meanwhile. `Subscribe` had 21 of 27 frames, and still waited 45 s after the cut.
- **Cause:** The viewer's relay ended the name as unreachable. It learned of the departure after the cut, but Active and Ended alternate, so it had no message for that.
- **Fix:** While no publication is shown, the client requests the rest of the track every 2 s, for 15 s. A relay that knows of the departure serves it from the origin, or resets it with a new code, which leads to `ErrFramesMissing`.
  On real processes, all 16 peer cuts of 5 to 16 s ended `Subscribe`: 10 with every frame, and 6 with the error, because the origin's 10 s had passed.
- **Test:** `TestTrackOfAPublisherThatLeavesDuringALongCutIsCompleted`, `TestLastFramesAreFetchedAfterACutThatOutlastsTheLease`, `TestDepartureDuringACutIsAnErrorAfterTheOriginHasReleasedTheTrack`, `TestPollForADepartureDelaysNoRestart`.
- **Cost:** Seven refused requests for each subscription whose publisher stays unreachable. The client keeps that track's cache for those 15 s.
- **Still open:** `Subscribe` keeps waiting after a peer cut of 20 s (12 s ahead of a v1 transit relay, where 6 to 8 s delivered every frame), after an outage of its own that lasts 10 s beyond the departure, and if the publisher leaves during an outage of its own uplink (`TestCompletionAndDepartureDuringALongCutEndSubscribe`).
  In the first two cases the relays have forgotten the publication, and in the last none ever learns of the completion. Each looks like a crashed publisher, whose restart `Subscribe` promises to follow, so a timeout would break that promise.
