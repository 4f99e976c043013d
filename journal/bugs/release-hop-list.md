# The first release announced a start with only itself as the hop list (reduced)

- **Found by** the project's own runs of `production` with 600 relays, half of them of 0556bc2.
- **How it showed:** The checker reported `wrong_chain` at relays of that release while the table loaded.
- **Cause:** That release keeps a name announced for 2.5 s after it has lost the route, and has no hops for it meanwhile. It encodes a start only when it writes it to the
  subscriber. A start that still waits in a table transfer, or one for a new subscriber, thus gets the hop list of one relay.

Any loss of a route is therefore a trigger. Current relays caused such losses without any fault:

| Cause | Fix | Test |
| --- | --- | --- |
| A relay withdrew its claims from a peer that neither asked for them nor followed their proofs. The release selects a claim on any fresh proof, and subscribes only at its next tick. | A working claim stays, as it does between two relays of that release. An outdated one is replaced while its last proof can be fresh. | `TestReleaseKeepsAWorkingClaimThatItNoLongerAsksFor` |
| It selected and passed on claims of a peer that it had stopped asking, whose withdrawal followed. | It does not select them if leases depend on proofs. | `TestReleaseKeepsItsRoutesWhileATableLoads` |
| It cancelled its request to the old parent as soon as it used the new one's claims, which could be stale. | It keeps asking for 500 ms. | The same |
| A claim that overtook its live set moved all names of its origin to a backup. | See [that entry](claim-overtakes-live-set.md). | The same |

Of simulated table loads without a fault, 9 of 2,000 had such a start before, and 3 of 32,000 after. The release alone had none in 1,000. In those three a current relay
was without a route for a few milliseconds, while its next hop replaced a claim or was asked again.

## What a current relay cannot prevent

Both builds were patched to log each lost route. In preloads of 190 to 220 relays on four cores, most losses began at a starved relay of the release: it suspended a
link whose acknowledgements were 1.25 s late, or withdrew the names of its own publisher. The release alone had up to 72 wrong hop lists in such runs.

`TestReleaseAnnouncesTheWholeHopListDuringAShortCut` is expected to fail. The release suspends a cut link by itself, and nothing that its neighbor sends can reach it. Only its upgrade removes the bug.

## Cost

A peer of the release holds more unused claims, and each needs an end, which is deferred for 3 s. With 200 relays, the withdrawals of unused claims that such peers received
from current ones fell from 204,668 to 2,663, and the ends stayed at 0.61 million.
