# Subscribe missed an end while a Watch handler was slow

- **Found by** a model tester that wrote none of the code.
- **How it showed:** A publisher crashed, and a `Watch` handler of the viewer's client then blocked for 6 s. `Subscribe` had no result after 60 s.
- **Cause:** The call moved to a new announce stream with a copy of its entry. That stream never mentioned the ended name, and the old one ended only its own entry.
- **Fix:** The copy expires unless the new stream repeats it: after 5 s, or 2 minutes at a relay without records, where an end interrupts the frames. The first attempt let the old stream end the copy, which never happens if the handler is the one that calls `Subscribe`.
- **Test:** `TestSubscribeInAWatchHandlerNoticesAnEndThatTheHandlerDelays`.
- **Cost:** The result is up to 10 s later than without a slow handler, or 2 minutes at such a relay.
