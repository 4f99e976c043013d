# The log IDs of one track collided

- **Found by** an independent model tester of the frame path.
- **How it showed:** A viewer called `Subscribe` 160 times a second for a track of one frame. The frames of 6 or 7 calls in 40 s were discarded without an error, the first after 1,097 calls, and `Shutdown` returned `ErrDeliveryUnknown`.
- **Cause:** Each ID is derived from the previous one and differs from it in 20 bits, so one recurs after about 1,300 logs. The new log then reused the ended replica of that ID.
- **Fix:** The publisher remembers the IDs of a series, and begins another with a random ID instead of repeating one. The formula stays, so earlier versions still check it.
- **Rejected:** A counter in the ID changes the formula. Skipping group numbers until the ID is unused keeps the series, but the used IDs then grow without a bound.
- **Test:** `TestLogIDsOfATrackDoNotRecurAndStateItsOrder`.
- **Cost:** 8 bytes per log of a series. Behind version 0.3, the first log of a series does not show where the previous one ended.
