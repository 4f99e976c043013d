# A MoQT group below the first was dropped, and TRACK_ENDED followed

- **Found by** a model tester.
- **How it showed:** After group 50 a publisher sent 20 and 10. A viewer got neither, and no error.
- **Cause:** The log begins at the publisher's largest group, and the origin took lower groups for ones outside its filter.
- **Fix:** They are logged, and the track's result is unknown. So is that of a track with an object whose group the origin has forgotten. Only the previous group is exempt for 2 s, since its rest can be in flight and precedes each viewer's start.
- **Test:** `TestMoQTGroupBelowTheFirstIsReported`.
- **Cost:** The groups are still not delivered, and viewers that joined later get the error too.
