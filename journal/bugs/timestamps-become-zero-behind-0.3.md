# Timestamps became 0 when a route changed to a path through version 0.3

- **Found by** a model tester.
- **How it showed:** Each frame from the next group on had the timestamp 0.
- **Cause:** The clock was selected per log, which keeps its timescale on any route. A frame without a timestamp repeated its stream's initial 0.
- **Fix:** Such a frame gets the relay's clock, in the track's timescale. A MoQT object without a timestamp still repeats the previous one.
- **Test:** `TestFrameThatHasLostItsTimestampGetsTheRelaysTime`.
- **Cost:** Timestamps jump at each change between the two kinds of route. Version 0.3 cannot carry the publisher's.
