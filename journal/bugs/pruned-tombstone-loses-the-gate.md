# A name reappeared because newer tombstones evicted its gate

- **Found by** an independent model tester of the core. de8415a has it too.
- **How it showed:** A publisher with a round trip of 400 ms ended a name, and then started and ended it 40 times in 130 ms. A watcher got two starts after the last departure.
- **Cause:** A new publication inherits its gate only from a sibling that was announced. At 16 tombstones `pruneSiblings` freed the oldest, which was that sibling.
- **Fix:** It keeps the latest announced tombstone, and frees the oldest of the others.
- **Result:** No reappearance in 3 of 3 runs.
- **Test:** `TestGateOutlastsManyPublicationsThatAreNeverAnnounced`.
- **Cost:** A second pass over the siblings of a name that has 16 tombstones.
- **Still open:** The sweep also frees tombstones early while there are more than `max-broadcasts`, which takes 2,000,000 ends in 10 s by default (`TestGateOutlastsMoreTombstonesThanMaxBroadcasts`, expected to fail; not run on relay processes).
  No fix was tried. Keeping them would exceed the memory limit, and a gate from `freedGates` would make nearly every start of such a storm wait for evidence.
