# One start moved all names of its origin to a backup and back

- **Found by** a simulation of table loads without a fault, which was written for [the wrong hop lists](release-hop-list.md).
- **How it showed:** A relay left a working direct link for a route of five relays, and returned within 150 ms. Each move costs every v1 peer behind it two messages per name, and two neighbors that moved at once lost their routes.
- **Cause:** A route counted as working only if stamps covered all of its members. A claim that arrived before the change of its live set had no stamp, so the whole route had no evidence. Beside the first release, the relay then took any backup with a proof, and asked all its peers.
- **Fix:** Only the members that a live set covers count. The new name still needs evidence of its own to start, and an unanswered probe for it still moves the route.
- **Test:** `TestClaimThatOvertakesItsLiveSetMovesNoRoute`.
- **Cost:** None measured.
