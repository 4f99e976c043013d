# A viewer got a track that was completed seconds before its call

- **Found by** a soak with many takeovers, in one of 3,178 calls, and earlier by a model tester.
- **How it showed:** A call that began during an outage, 2.9 s after a completion, returned that track's last groups and nil.
- **Cause:** The end arrived as a record, which has no age, and the node answered the waiting query from its own copy.
- **Fix:** It gives its upstream 1 s to answer, which states the age. An end within one network delay before a call stays undecidable: with the delays of query and answer exchanged, the same messages arrive at the same times for an end after the call, whose frames are due.
- **Test:** `TestViewerGetsNoLogWhoseEndAnOutageHasDelayedUntilAfterItsCall`.
- **Cost:** A query that an end overtakes waits for its own answer, for up to 1 s.
