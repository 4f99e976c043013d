# A rollback forgot an upgrade whose continuation had stopped

- **Found by** a model tester of the operator's tools.
- **How it showed:** After a finished upgrade, the same command with `--protocol` failed at its canary. `--rollback` then exited with 0, with three of four relays on the new build.
- **Cause:** The later run had replaced no relay and expected no version, so no earlier record matched its target.
- **Fix:** Such a run continues the upgrade if it has one of its commands. If that command has come to deploy another build, the rollback stops at the first relay with an unexpected version, which is the safer error.
- **Test:** `TestRollbackRevertsAnUpgradeWhoseContinuationHasStoppedAtItsCanary`

A later model tester found the same false success after a run with another command had failed at its canary. Such a run now continues the upgrade if it began at the same version, and a rollback
with `--expect-version` reverts the finished rollout from that version (`TestRollbackRevertsAnUpgradeAfterAnotherCommandHasFailedAtItsCanary`).
Without either, the run may have been a later upgrade, so only it is reverted.
