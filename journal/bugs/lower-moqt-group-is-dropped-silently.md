# A MoQT group below the first was dropped, and TRACK_ENDED followed

- **Found by** a model tester.
- **How it showed:** After group 50 a publisher sent 20 and 10. A viewer got neither, and no error.
- **Cause:** The log begins at the publisher's largest group, and the origin took lower groups for ones outside its filter.
- **Fix:** They are logged, and the track's result is unknown. So is that of a track with an object whose group the origin has forgotten. Groups within 2 s of the publisher's answer are only logged, since they can have been cached or in flight, and precede each viewer's start.
- **Wrong guess:** At first only the previous group was exempt. A model tester showed that with audio groups of 20 ms several are in flight, and all viewers then got a false error.
- **Test:** `TestMoQTGroupBelowTheFirstIsReported`, `TestMoQTGroupInFlightAtTheAnswerIsNoLoss`.
- **Cost:** The groups are still not delivered (`TestMoQTGroupBelowTheFirstIsDelivered`, expected to fail). A new one in the first 2 s gives no error, and after a later one, viewers that joined since get the error too.
