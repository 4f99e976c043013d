# An ordered track was reordered and skipped behind a relay of 0.3

- **Found by** two independent model testers, of the frame path and of recorded histories.
- **How it showed:** `subscribe --count 4` printed 1 3 4 2. A handler that blocked for 7 s lacked 20 of 119 frames, and its result was nil.
- **Cause:** Version 0.3 passes on no property of a track, so the next relay described the log as unordered.
- **Fix:** It does pass on the log's ID. A publisher marks an ordered log in 12 bits of that, and the adapter restores the property.
- **Test:** `TestOrderOfALogCrossesADeliveryReport`.
- **Cost:** The publisher and the relay behind 0.3 need this version. One in 4,096 unordered logs of an earlier publisher looks ordered there, so its viewers skip nothing. Two ordered tracks share a series of IDs once in a million, instead of once in four billion.
