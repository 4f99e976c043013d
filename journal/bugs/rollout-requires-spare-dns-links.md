# `rollout` could not finish in a mesh with DNS discovery

- **Found by** two model testers, of the fleet and of public reports.
- **How it showed:** With 12 healthy relays behind one name, it stopped with `has no working link to`.
- **Cause:** Each drain makes its neighbors dial a spare address. The rollout required that link of their successors, which never dial it.
- **Fix:** An earlier link is required if either end still lists it, or if the earlier process dialed it from a static entry. The status has `discovers_peers` for that.
- **Not chosen:** requiring only the listed links. A deployment that loses a `peer` entry would then pass its canary, which the defect "lacks an entry" of `TestDefectiveCanaryStopsTheRolloutAndIsRolledBackAlone` shows.
- **Test:** `TestSpareLinkOfADNSNameIsNotExpectedAfterARestart`.
- **Cost:** At a relay that uses DNS discovery, a lost static entry goes unnoticed. A rollout from 0.4 to 0.4 still has the bug, since neither process has the field.
