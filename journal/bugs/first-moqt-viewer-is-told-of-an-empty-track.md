# The first MoQT viewer of a track was told that it is empty

- **Found by** a model tester.
- **How it showed:** SUBSCRIBE_OK and TRACK_STATUS had no largest object, a fill was omitted, and a joining FETCH was refused.
- **Cause:** The answer came from the head of a log that had no object yet.
- **Fix:** The origin starts the log once the fill has reached the publisher's largest object, has ended, or has taken 2 s. If the log lacks that object, or its origin is of 0.4, the viewer's relay states object 0 of the publisher's group. That needs no new field in the log.
- **Test:** `TestFirstMoQTViewerLearnsTheLargestObject`, `TestIdleMoQTTrackWithoutAFillIsNotEmpty`. The exact ID without a fill is open: `TestFirstMoQTViewerLearnsTheLargestObjectWithoutAFill`.
- **Cost:** The first viewer's first frame waits for the rest of the fill, at most 2 s.
