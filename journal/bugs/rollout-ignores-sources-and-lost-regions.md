# A rollout restarted relays without a source, and a rollback missed a lost region

- **Found by** a model tester of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With the source's server down, a rollout and its rollback left 3 of 8 relays refusing clients. | The planner ignored the sources in a relay's status. | A failing source is an obstacle. | `TestRelayWhoseSourceFailsIsNotRestarted` |
| After a whole region had crashed, `--rollback --seed` restored only its gateways. | No running relay knew the edges, so their closed ports were never seen. | A rollback queries every recorded address. | `TestRollbackRestoresASuccessorThatHasCrashed` |

**Open, not attempted:** if no relay at all answers, a rollback exits with 1 and deploys nothing (`TestRollbackRestoresAFleetThatIsDown`).
