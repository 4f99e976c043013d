# A client kept the `Producer`s of names that it had unpublished

- **Found by** an independent model tester of the frame path.
- **How it showed:** 1,000 names were published and unpublished, two at a time. About 120 MiB of their `Producer`s remained 45 s later.
- **Cause:** A relay answers a request for a binding with its present count of Actives. The client looked the request up by that count, and so never removed it.
- **Fix:** The client matches a binding to the requests of its name up to that count, so relays of 0.4 need no change.
  A repeated binding of an ended name no longer adds an empty source, which by reading would have hidden the real one's logs.
- **Test:** `TestUnpublishedProducerIsReleased`.
- **Cost:** None.
