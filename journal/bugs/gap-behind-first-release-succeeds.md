# `Subscribe` returned nil after a gap if its relay was of the first release

- **Found by** an independent model tester of the clients.
- **How it showed:** A publisher moved to an earlier release in a drain. A viewer at `0556bc2` missed 7 or 8 single-frame groups, and got nil at the completion.
- **Cause:** The gap was measured from the start group in SUBSCRIBE_OK, which that release does not state.
- **Fix:** The first group that arrives takes its place. The result is `ErrFramesMissing`, as at other relays.
- **Test:** `TestSubscribeFailsIfATakeoverWithoutProductionsSkipsGroups`.
- **Failed attempt:** At `moq-relay`, which does not tell a departure from a takeover, that made a plain restart a loss (`TestRestartAtAnotherImplementationIsNoLoss`).
- **Cost:** At such a relay, a takeover by another publisher with higher group numbers counts as a loss too. The groups stay lost, since an earlier release requests no replay from its publisher.
