# `subscribe` at `moq-relay` repeated a group (open)

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** It printed a group again after its publisher in the mesh had paused and reconnected, in 6 of 7 runs.
- **Cause:** The new publication starts at the first frame of the newest group. No production ID crosses `moq-relay`, so `Frame.IsRepeated` stayed unset.
- **Failed attempt:** A comparison of content repeated no line after 20 pauses and cuts. It also [omitted the frames of a second run](second-run-marked-as-repeated.md), and was removed.
- **Still open.** `TestReconnectionBehindAnotherImplementationMarksRepeatedFrames` is expected to fail.
