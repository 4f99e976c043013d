# The queued starts of a session without names reappeared

- **Found by** an independent model tester of the core. de8415a has it too.
- **How it showed:** A session without names started and ended 100 to 3,000 during an outage, and their other publisher left. Up to two thirds started again, 1.5 to 14 s later.
- **Cause:** A session's first start counted as evidence, and as delivery up to the last tick.
- **Fix:** It shows no delivery, so a start with a later gate needs confirmation. The table forgets a gate after 10 s. A start that may be older than that, by a lost packet or on TCP, gets the latest forgotten gate with the same one of 4,096 hash values.
- **Failed attempt:** Without the hash, unused names waited too. An independent model tester measured 4.0 s instead of 2.8 s for 4,000 of them (`TestUnusedNameOfAnIdleSessionNeedsNoListing`). That remains if thousands of names have ended while the session was idle (`TestUnusedNameOfAnIdleSessionNeedsNoListingAfterManyEnds`, expected to fail).
- **Result:** No name reappeared in five runs, with outages of 1, 2 and 7 s.
- **Test:** `TestQueuedFirstStartsOfASessionDoNotReappear`.
- **Cost:** Such a start waits for a round trip to its publisher. That was not measured.
