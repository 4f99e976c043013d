# A relay skipped groups because of its own delay

- **Found by** a model reviewer that wrote none of the code.
- **How it showed:** An edge that sent no record for 8 s delivered 204 of 324 frames, with the result `complete`.
- **Cause:** The relay counted all waiting time towards the viewer's maximum latency.
- **Fix:** It counts only the time in which the subscription waited for its link, and in which the process ran.
- **Test:** `TestStallOfARelaySkipsNothing`, `TestPauseOfAProcessSkipsNothing`, `TestFlowIsDelayedByItsLoopOnlyWhileThatGivesItNoTurns`.
- **Cost:** A starved relay keeps the backlog of its Go viewers, and sheds them as before. A relay of 0.4 still skips.
