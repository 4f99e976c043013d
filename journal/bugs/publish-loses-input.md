# `publish` lost its input and exited with 0

- **Found by** an independent model tester of the clients.
- **How it showed:** Over 10 Mbit/s, 6,233 of 10,000 lines arrived. Just after a move, 123 of 1,000 did. Over a lossy peer link, 12 of 120 runs of the quick start lacked their lines.
- **Cause:** The input was read without backpressure. `Close`, and each relay after the end of the broadcast, allowed the last frames 0.5 s. `Close` also ignored the session that was being retired.
- **Fix:** `publish` reads no faster than its relay receives. `Close` waits for the acknowledgement of the delivery report on every session, and the new `Shutdown` returns the outcome. Relays forward the last frames of a publisher that has left while they make progress.
- **Failed attempts:** The first version exited with 1 after a drain and restart of its only relay, although every line had arrived. Round trips after GOAWAY now confirm the earlier groups, and the current one is sent again.
- **Test:** `TestPublishSucceedsAcrossADrainAndRestartOfItsOnlyRelay`, `TestPublishDeliversItsWholeInputOverASlowLink`, `TestPublishDeliversAnInputThatEndsDuringAMove`, `TestPublishFailsIfItsRelayNeverGetsTheLastLines`, `TestLastFramesOfAPublisherThatHasLeftCrossASlowLink`.
- **Cost:** `Close` takes as long as the backlog: 8 s after 8 s at twice the link's rate. Just after a move it ends the broadcasts up to 3 s later; `publish` then exited after 1.3 s. After a crash of its relay or a cut, `publish` exits with 1 even if every line had arrived, since nothing confirms that.
