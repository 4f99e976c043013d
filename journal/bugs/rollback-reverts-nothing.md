# `--rollback` exited with 0 and reverted nothing, or ended a cordon

- **Found by** a model tester of the fleet.
- **How it showed:** After an upgrade and a run with `--expect-version`, the rollback replaced no relay. After a run with `--protocol v1`, it expected the new version. It also restarted a cordoned relay.
- **Cause:** A new goal dropped the records of a finished one. A recorded relay was a candidate in any state.
- **Fix:** The state keeps the finished upgrade, and a rollback adds its records if the later runs led to the same version. A rollback without a record is an error, and a cordoned relay is never a candidate.
- **Tried first:** not counting a run that exits with 3 as finished. One dead host then made the next upgrade inherit all records (`TestUpgradeAfterAnIncompleteOneIsRolledBackByItself`).
- **Not chosen:** always keeping the oldest records. The rollback of a second upgrade, or of a change of configuration, would then expect the build from two rollouts ago (`TestRollbackRevertsOnlyTheLatestOfTwoUpgrades`).
- **Test:** `TestRollbackRevertsAnUpgradeThatLaterRunsHaveContinued`, `TestRollbackWithoutARecordedRelayFails`, `TestRollbackLeavesACordonedRelayOut`.
- **Cost:** The state file has two optional members more, which 0.4 ignores.
