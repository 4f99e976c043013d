# A move undid a concurrent takeover

- **Found by** a model tester, on real processes.
- **How it showed:** A publisher moved 50 ms after a newer one had started 150 ms away. The name restarted twice, and the older publisher stayed announced.
- **Cause:** The next origin lacked the newer claim, and gave the move an ID from the current time.
- **Fix:** The ID of a move is up to 1.5 s behind the clock, which exceeds the longest path.
- **Test:** `TestMoveDoesNotUndoATakeoverInTransit`.
- **Cost:** A relay of version 0.4 sends the claim of a move as a start for 1.5 s instead of 3 s.
