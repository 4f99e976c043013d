# A failover behind an external relay ended every MoQT subscription

- **Found by** a model tester.
- **How it showed:** PUBLISH_DONE said that the publisher had restarted the track. So it did for a viewer that joined while the origin stopped the track.
- **Cause:** Any further log that overlapped the open group counted as a restart.
- **Fix:** It counts as one only if it begins at group 0 or over a group behind, has another object at the position of the largest that was passed, or has a new object at a position that was passed.
- **Test:** `TestMoQTSubscriptionContinuesInAFurtherLogUnlessThatDiffers`.
- **Cost:** Each subscription keeps a reference to one object.
