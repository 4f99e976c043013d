# `subscribe` at `moq-relay` repeated a group (reduced)

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** It printed a group again after its publisher in the mesh had paused and reconnected, in 6 of 7 runs.
- **Cause:** The new publication starts at the first frame of the newest group. No production ID crosses `moq-relay`, so `Frame.IsRepeated` stayed unset.
- **Fix:** The comparison of content that marks the repeated frames behind an earlier release applies there too. No line was repeated after 20 pauses and cuts.
- **Still open** in the first 8 s of a subscription. `moq-relay` states no departure, so the next publication could be a second run with the same input, whose frames must not be omitted.
  `TestEarlyReconnectionBehindAnotherImplementationMarksRepeatedFrames` is expected to fail.
