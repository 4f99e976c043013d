# `rollout` misjudged earlier runs, crashed relays and its fleet file

- **Found by** a model tester of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an upgrade to v2 in stages, the next one returned the fleet to v1. | A run with `--only` never finished, and the command got the protocol from before the first run. | The last stage finishes it, and an upgrade passes the present protocol. | `TestUpgradeAfterOneInStagesKeepsTheProtocolAndIsRolledBack` |
| Half of the old relays crashed during the canary, and it exited with 0. | Uptimes were compared only after a replacement. | Also before it. | `TestBadHealthStopsTheRolloutButNotItsRollback` |
| The rollback did not restore a successor that had crashed, or did not start if that was the seed. | It needed a recorded failure, and the verification dropped the neighbors' addresses. | A closed port suffices, and the addresses stay. | `TestRollbackRestoresASuccessorThatHasCrashed` |
| `--fleet` restarted relays that the file lacks. | Its crawl selected all that it found. | The others only count for the batches. | `TestExpectedVersionSparesTheRelaysOfATrial` |
| `--expect-version` restarted the relays of a trial. | A record hid the version. | A pending record does not. | The same |
| By reading: a trial of fewer relays than `--canary` was not watched. | The watch waited for the full count. | It also begins when the selection is done. | `TestSelectionOfFewerRelaysThanTheCanaryIsWatched` |

- **Cost:** None.
