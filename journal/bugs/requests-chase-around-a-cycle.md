# Two relays requested a log from each other for good

- **Found by** the media simulation, in about one of 10,000 schedules with adapters.
- **How it showed:** Without any viewer, two relays that disagreed on a log's location exchanged up to 30 messages a second.
- **Cause:** A request and its cancellation chased each other, so no request lasted for the 15 s after which a relay ends such a cycle.
- **Fix:** Requests for the same unconfirmed publication that follow each other within a lease share one timeout.
- **Test:** `TestRequestsThatReplaceEachOtherDoNotKeepAnUnconfirmedLocationAlive`. The seeds 602200092 and 602225689 of `OnAdapters` passed with this change alone.
- **Cost:** None known.
