# A crash had the cause `departure` after a pause of its origin

- **Found by** the independent check of the promises, once. With 5,000 names it showed in 7 of 7 runs whose pause outlasted the session's idle timeout.
- **How it showed:** The origin's stream said `departure`, and that of its neighbor `timeout`.
- **Cause:** After a pause, a lease waits for a renewal. The idle timeout closed the session meanwhile, and any closed session was a departure.
- **Fix:** The origin reports a session that has timed out as a `timeout`, in events and in the history.
- **Test:** `TestCrashOfAPublisherDuringAPauseOfItsOriginIsATimeout`.
- **Cost:** None known. Its counter of clean ends still includes such an end, and a neighbor that was paused too can still learn it as a departure.
