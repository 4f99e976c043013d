# A publisher can move to an isolated relay of 0.3 (open)

- **Found by** a model tester of [the change that lets a client leave an unusable relay](client-stays-at-an-unusable-relay.md).
- **How it shows:** A Go publisher leaves a relay that has been isolated for 5 s for one of 0.3, which is isolated too. The first relay's own subscribers lose its names, and only those of the second gain them.
- **Cause:** Version 0.3 answers a probe in the same way with and without peers.
- **Considered, not built:** A name of another origin at the fallback would prove a link. But a client that may only publish, or whose tenant has no other name, gets the same bytes from a connected relay as from an isolated one.
  It would then stay at its isolated relay, and the whole mesh would lack its names, which is the bug that the move fixed.
- **Test:** `TestPublisherDoesNotMoveToAPlainRelayThatIsIsolatedToo` is an expected failure.
