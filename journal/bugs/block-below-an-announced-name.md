# A block missed the tracks that a shorter name serves

- **Found by** a model tester that compared the relay with the MoQT draft. A model tester of the fleet saw the stall at a transit relay.
- **How it showed:** A MoQT publisher announced `live` and served `live/pirated`, which its origin blocked. A viewer at another relay still got 20 of 20 objects.
- **Cause:** In the mesh, such a track belongs to the broadcast `live`, and the rest of its namespace is nested in its track name. Only the edge of a MoQT viewer tested the whole namespace. A moq-lite or Go viewer could name the nested track itself, and so pass the edge's block too.
- **Fix:** Every admission and every flow tests `Track.GetNamespace`. Grants need no change: they are prefixes, so they cover whatever is nested under a granted name, and the search for a publisher stops at the grant.
- **A second cause,** which the test found: a relay retried any reset of its upstream 15 times, at each hop. A viewer behind a blocking origin or transit relay thus stalled for over 20 s. Code 6 is now passed on at once.
- **Test:** `TestBlockBelowAnAnnouncedNameStopsItsTracks`, with the block at the origin, a transit relay and the edge.
- **Cost:** One test of a prefix for each subscription.
