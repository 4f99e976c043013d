# A viewer that moved before SUBSCRIBE_OK lost a short broadcast

- **Found by** an independent model tester of the operator's tools. `de8415a` has it too.
- **How it showed:** The viewer's relay got SIGTERM as a `publish` of 10 lines began. The viewer got no line and no error, and `publish` exited with 0, in 12 of 28 runs of 30 transfers.
- **Cause:** The first request started the production, and was cancelled by the move. The second was refused, because the publisher had left. A track that had only been refused was not resumed.
- **Fix:** A refusal does not count as final if an earlier request had no answer. The track then resumes towards the origin, which keeps the frames.
- **Test:** `TestViewerThatMovesBeforeTheAnswerGetsTheFramesOfItsFirstRequest`.
- **Cost:** If that request started nothing, the track stays open for up to four refusals, about 2 s.
- **Limits:** The resumed request has no start group, so it begins at the newest group like any new subscription. An earlier release on the path cannot resume an ended track.
