# A rollback to a stated version forgot its upgrade

- **Found by:** A model tester of the operator's tools.
- **Symptom:** `rollout --rollback --expect-version 0.4.0` exited with 0 while three of four relays ran 0.5. A change of configuration had followed the upgrade, and then another change, or a rollback without that flag.
- **Cause:** The state kept one finished rollout, and a rollback dropped even that.
- **Fix:** It keeps each relay's changes of version through any number of runs, until a run reverts them. That replaces the search in the finished rollout.
- **Regression, fixed:** At first it kept only the last change. A second model tester showed that a patch release then hid the upgrade and its earlier protocol. It also lacked a relay whose deployment had failed after the restart.
- **Tests:** `TestRollbackToAVersionRevertsItsUpgradeAfterAnyOtherRuns`, `TestRollbackToAVersionRevertsTheLaterUpgradesToo`, `TestRollbackToAVersionRevertsAnUpgradeThatFailedAfterItsRestart`.
- **Cost:** The optional member `version_changes` of the state, with one record per relay and upgrade.
