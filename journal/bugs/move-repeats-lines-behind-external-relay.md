# Open: a publisher's move repeats lines behind `moq-relay`

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10 as a transit relay.
- **How it showed:** The origin drained, and `subscribe` printed 218 and 220 lines for 200. With a current transit relay it printed 200.
- **Cause:** `moq-relay` passes on no production ID, so the viewer cannot tell the repeated groups from another publisher's.
- **Fix:** None was tried. Comparing content instead [dropped the lines of a second run](second-run-marked-as-repeated.md).
- **Test:** `TestMoveOfAPublisherMarksRepeatedFramesBehindAnExternalRelay` in `interop/moqrelay` is expected to fail.
