# An interrupted `rollout` lost its deploy commands

- **Found by** a model tester of the fleet. The race at a batch's start was already recorded.
- **How it showed:** After Ctrl-C, a command that restored the old build and failed counted as a success, and a hung one got a second beside it. So did one that began just before a kill.
- **Cause:** Only the parent knows an exit code and applies the timeout. The process IDs were saved after the commands had begun.
- **Fix:** Ctrl-C waits for the running commands. A command inherits a lock on its log, by which a later run finds it if its ID was not saved. After a kill, a relay without a saved result is deployed again unless its version has changed, and a command beyond its timeout stops the run.
- **Tried first:** holding each process in `/bin/sh` until its ID was saved. A model tester found that the image has no shell, and that dash drops variables with hyphens.
- **Not chosen:** a supervisor for each command, which would keep the result through a kill, but is one more process whose own death needs all of the above. Killing a hung command by a saved ID could hit an unrelated process. Accepting a changed protocol as proof fails for a script that restores the old build with the new protocol.
- **Test:** `TestInterruptedRunKeepsTheResultOfItsCommand`, `TestRestartWithoutAResultOrAnotherVersionIsDeployedAgain`, `TestNoCommandStartsBesideOneThatHasOutlastedAKillAndItsTimeout`, `TestRunningDeployCommandIsFoundWithAndWithoutItsProcessID`.
- **Cost:** After a kill, the interrupted batch of a rollout that keeps the version restarts twice, as `TestRolloutFromOneSeedResumesAfterAKillAndRollsBack` now expects. The tester that checked the changed tests calls that weaker than before, and the old expectation right. It needs the supervisor.
