# A restart cut off an ordered track for a slow consumer

- **Found by** a model tester that wrote none of the code.
- **How it showed:** A consumer of 100 lines a second lost about 500 of 1,200 lines when the name restarted.
- **Cause:** A successor muted its predecessor after 5 s, whatever that allowed. Reading showed a sibling: an ordered successor had the maximum latency of 5 s until the handler had taken its start.
- **Fix:** An ordered log without skips is finished for as long as it makes progress. The viewer sets the maximum latency for each log itself.
- **Test:** `TestSlowHandlerFinishesAnOrderedLogBeforeItsSuccessor`, `TestOrderedSuccessorOfAnUnorderedLogSkipsNothing`.
- **Cost:** The successor waits for the handler.
