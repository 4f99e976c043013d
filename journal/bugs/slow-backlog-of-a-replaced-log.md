# A viewer discarded the slow backlog of a replaced log

- **Found by** soaks with many takeovers, in 1 or 2 of 2,640 calls.
- **How it showed:** The rest of a replaced track arrived steadily, but took over 5 s. The viewer discarded it and reported `ErrFramesMissing`.
- **Cause:** Only a stalled log got a second turn, because further turns for a slow one would delay its live successor without limit.
- **Fix:** The Go package leaves that backlog in its cache until all of it has arrived, and then interrupts the successor once. The successor thus waits only for the handler.
- **Test:** `TestSlowBacklogOfAReplacedLogIsPassedWhole`.
- **Cost:** The handler gets those frames late, and the successor's open group again, with `IsRepeated`. On a link of 400 to 600 kbit/s a model tester got frames that were 12 to 40 s old, against at most 8.9 s and a loss before. That was kept: they carry their own publication ID, and the successor's frames were no older.
