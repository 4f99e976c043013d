# An interrupted `rollout` lost its deploy commands

- **Found by** a model tester of the fleet. The race at a batch's start was already recorded.
- **How it showed:** After Ctrl-C, a command that restored the old build and failed counted as a success, and a hung one got a second beside it. So did one that began just before a kill.
- **Cause:** Only the parent knows an exit code and applies the timeout. The process IDs were saved after the commands had begun.
- **Fix:** Ctrl-C waits for the running commands. Each process waits for a line of input, which it gets once its ID is saved. After a kill, a relay without a saved result is deployed again unless its version has changed, and a command beyond its timeout stops the run.
- **Not chosen:** a supervisor for each command, which would keep the result through a kill, but is one more process whose own death needs all of the above. Killing a hung command by a saved ID could hit an unrelated process. Accepting a changed protocol as proof fails for a script that restores the old build with the new protocol.
- **Test:** `TestInterruptedRunKeepsTheResultOfItsCommand`, `TestRestartWithoutAResultOrAnotherVersionIsDeployedAgain`, `TestNoCommandStartsBesideOneThatHasOutlastedAKillAndItsTimeout`, `TestDeployCommandBeginsOnlyAfterItsProcessIDIsKnown`.
- **Cost:** After a kill, the interrupted batch of a rollout that keeps the version restarts twice, as `TestRolloutFromOneSeedResumesAfterAKillAndRollsBack` now expects.
