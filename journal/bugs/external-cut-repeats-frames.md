# Open: a cut between two external relays repeats frames

- **Found by** an independent model tester of the external links, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** After a cut of 3 s between two `moq-relay`s, the name restarted and about 1.5 s of old frames arrived again under the new ID.
- **Cause:** The name ends and returns on the same chain, exactly as when a publisher restarts it with its hop ID. No production ID crosses `moq-relay`, so the viewer cannot recognize a repeated group. Which cache repeats them was not traced.
- **Fix:** None was tried.
- **Test:** `TestCutBetweenExternalRelaysRepeatsNoFrame` in `interop/moqrelay` is expected to fail.
