# A relay of a planned mesh was `ready` without any link

- **Found by** an independent model tester.
- **How it showed:** An edge that the plan had dropped was `ready` with 0 names. By reading, so was a gateway that dials nobody, after a restart in a partition.
- **Cause:** An empty `peer` list meant a fleet of one relay.
- **Fix:** It does not if the source gives other relays peers. The relay is then `isolated` until it has a link.
- **Test:** `TestRelayThatDialsNobodyInAPlannedMeshIsNotReadyWithoutALink`.
- **Cost:** The first gateway of a new plan is not ready before a second relay runs. Without a source, a relay that dials nobody still cannot know that others exist.
