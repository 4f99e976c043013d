# A slow viewer got an error where the cache held less than 5 s

- **Found by** a model tester that wrote none of the code.
- **How it showed:** With 64 Mbit/s over a link of 40, frames were up to 18 s old, nothing was skipped, and the result was an error.
- **Cause:** Only stored groups had an age. Evicted ones stayed pending until they had expired at the publisher.
- **Fix:** An evicted group takes the age of the next stored one.
- **Test:** `TestSlowViewerSkipsGroupsThatASmallCacheHasEvicted`.
- **Cost:** None known.
