# A delayed SUBSCRIBE_OK hides a publisher's earlier groups

**Found by** reading (K40). A FETCH of such a group got no frames, although the publisher of moq-lite-05 or 06 had it.

**Cause.** 250 ms without SUBSCRIBE_OK counted as a track without groups, whose log starts at group 0 and never fetches.

**Fix.** The relay also needs three round trips in which the publisher was idle, as at the end of a track. The TRACK of an idle track is answered that much later, or after 10 s at a saturated publisher.
A publisher that is idle and still withholds SUBSCRIBE_OK, or stays saturated for 10 s, is misjudged as before.
Replacing the log at a late SUBSCRIBE_OK was not built: it would restart each idle track whose first group is not 0.

**Test.** `TestEarlierGroupIsFetchedAfterCongestionHasDelayedSubscribeOK`.
