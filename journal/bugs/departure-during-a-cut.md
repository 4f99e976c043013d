# `Subscribe` waited forever for a track that had ended during a cut

- **Found by** an independent model tester of the clients.
- **How it showed:** The only peer link was cut for 7 s. The publisher completed its track and left meanwhile. `Subscribe` had 21 of 27 frames, and still waited 45 s after the cut.
- **Cause:** The viewer's relay ended the name as unreachable. It learned of the departure after the cut, but Active and Ended alternate, so it had no message for that.
- **Fix:** While no publication is shown, the client requests the rest of the track every 2 s, for 15 s. A relay that knows of the departure serves it from the origin. Only a completion ends `Subscribe`.
- **Failed attempt:** At first a departure that the poll found was an error if its frames could not be confirmed. Of 16 real cuts of 5 to 16 s, 10 gave every frame and 6 that error.
  An independent model tester of frame delivery showed that `subscribe` then gave up 19.5 s after a crash of its publisher, since the origin counts the timeout of that session as a departure. That part was undone.
- **Test:** `TestTrackOfAPublisherThatLeavesDuringALongCutIsCompleted`, `TestLastFramesAreFetchedAfterACutThatOutlastsTheLease`, `TestPollThatFindsNoCompletionLeavesTheEndUnchanged`, `TestPollForADepartureDelaysNoRestart`.
- **Cost:** Seven refused requests for each subscription whose publisher stays unreachable. The client keeps that track's cache for those 15 s.
- **Still open:** `Subscribe` keeps waiting after a peer cut that outlasts the origin's 10 s, after an outage of its own that lasts 10 s beyond the departure, and if the publisher leaves during an outage of its own uplink (`TestCompletionAndDepartureDuringALongCutEndSubscribe`).
  In the first two cases the relays have forgotten the publication, and in the last none ever learns of the completion. Each looks like a crashed publisher, whose restart `Subscribe` promises to follow, so a timeout would break that promise.
