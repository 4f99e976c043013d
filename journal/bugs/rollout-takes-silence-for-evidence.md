# `rollout` drew conclusions from relays that did not answer

- **Found by** a model tester of the fleet.
- **How it showed:** It exited with 0 although a relay of `--fleet` was dead. Resumed while a region's admin ports were unreachable, it restarted all edges of that region at once. With 4 of 16 relays dead, a batch had 3 more.
- **Cause:** A dead relay was known only as long as a neighbor remembered its name. A silent relay without a visible link counted as stopped, although its neighbors were silent too. Only answers counted towards `--max-unavailable`.
- **Fix:** The state keeps every name that a run has seen, and a silent address without a name remains by itself. A relay counts as stopped only if an earlier neighbor answers, and joins a batch only if its host refuses the connection. Dead peers count as unavailable. A replaced relay that is silent at the end, or runs another build, gives 3.
- **Siblings,** from the tester of this fix: a peer address from which no admin address follows now remains too, and two processes of one name stop the run at its start.
- **Test:** `TestRelayWithoutANameOfItsOwnPreventsSuccess`, `TestDeadRelayRemainsAfterItsNeighborsHaveForgottenIt`, `TestSilentRelaysAreNotTakenForStoppedOnes`, `TestRelaysThatMayRunBehindAPartitionAreRepairedOneAtATime`, `TestDeadRelaysCountAsUnavailable`, `TestRelayThatWasRevertedBetweenTwoRunsIsReplacedAgain`. `TestOneRelayThatDiesAfterItsReplacementIsReported` expected 0, and now expects 3.
- **Cost:** A stale address in the fleet's file needs `--skip`. So does the address of a dead relay, beside its name, if neither the template nor its host identifies it.
