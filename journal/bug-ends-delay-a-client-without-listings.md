# Occasional ends kept the names of a client without listings missing

- **Found by** an independent model tester of the core. de8415a does not have it.
- **How it showed:** A client that serves one announce request ended a name every 700 ms. Its other names were still missing 40 s after an outage of 6 s.
- **Cause:** Only 1 s without an end showed that the backlog had arrived.
- **Fix:** So does 1 s in which each review finds the data delivered and less than a packet of announcements.
- **Result:** The names return after 1.7 s.
- **Still open:** With larger batches, loss or congestion they still wait for 1 s without an end (`TestUnlistedNameReturnsInTimeBesideBurstsOfEnds`, expected to fail). A backlog has the same input, and [delivery reports alone revived publications](bug-listing-revives-replaced-publication.md).
- **Test:** `TestUnlistedNameReturnsBesideEndsOnlyIfTheyAreDeliveredThroughout`.
- **Cost:** A client that writes the ends of an outage at under 64 a second from a queue of its own looks as if it ended those names only then, so they return until their ends.
