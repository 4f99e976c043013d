# A rollout forgot a relay that it had left down

- **Found by:** A model tester of the operator's tools. Version 0.4 has it too.
- **Symptom:** A run with `--max-failures 1` exited with 3. The next one added `--expect-version` and exited with 0, without a word about the relay that was still down.
- **Cause:** Another goal begins with no records if the previous one has finished, and the restarted gateways no longer listed that edge.
- **Fix:** It keeps the names of the relays that have failed, so it reports one that is down and exits with 3.
- **Failed attempt:** It kept their records, and repaired them. A second model tester showed that the rollback of a later change then deployed them too, and expected the wrong version.
- **Test:** `TestNextRolloutReportsARelayThatAFinishedOneHasLeftDown`.
- **Cost:** If such a relay has been removed since, the next rollout needs `--skip` for it.
