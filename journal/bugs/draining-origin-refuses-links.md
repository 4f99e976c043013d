# A draining origin loses its names when its last neighbor restarts

- **Found by** a model tester.
- **How it showed:** a `Watch` on a slow link prolonged a drain to 14 s, and the relay's only neighbor restarted within 0.2 s. The names of a publisher that had stayed ended
  in the mesh, and the draining relay ended the 40,000 names of other origins, both until its exit.
- **Cause:** an origin refused links from 150 ms into a default drain, when it only raises the cost of its paths. That was harmless while such a drain took 5 s at most.
  A drain that waited for a herd of other clients had the same gap, because it did so after the handover of its routes.
- **Fix:** only the handover ends the acceptance of links, and both waits precede it. The case now has no false end at a relay.
- **Cost:** the handover of up to 3 s follows the departure of a herd instead of overlapping it. The limit stays 28 s.
- **Tests:** `TestDrainThatAMoveProlongsLinksToARestartedNeighbor` and `TestDrainThatAHerdProlongsLinksToARestartedNeighbor` in `internal/relay`.
