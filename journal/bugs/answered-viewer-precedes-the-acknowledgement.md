# A full origin acknowledged before a viewer that it had answered could subscribe

- **Found by** the media simulation, in 2 of 60,000 schedules with small caches (seeds 1300003897 and 1300041614).
- **How it showed:** A distant viewer asked for an ordered track just as that ended. The origin answered, acknowledged 1 s after the offer, and had evicted the viewer's first group when its request came 2 s later. The writer's result was complete, and the viewer got an error.
- **Cause:** The origin waited for [a request in flight](acknowledgement-overtakes-a-request.md) for 1 s from the offer, whatever it had answered since.
- **Fix:** After an answer about an ended log it waits for the next subscription, for up to a lease.
- **Test:** `TestFullOriginAwaitsTheRequestOfAViewerThatItHasAnswered`.
- **Cost:** If that viewer never subscribes, `Shutdown` of an ordered track that the origin cannot keep takes up to 5 s instead of 1 s.
- **Limit:** The first query can itself be over 1 s late, and any subscription ends the wait for several viewers.
