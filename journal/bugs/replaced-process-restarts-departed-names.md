# A replaced process restarted the names of publishers that had left

- **Found by** an independent model tester of the core.
- **How it showed:** A relay's address moved to a second process while the first kept running. Viewers of the first saw a name whose publisher had left end, start again and stay for 3.7 s, and a live name restart twice.
- **Cause:** On the final version of its live set, the first process gave every publication a new ID. A successor at the same origin passes no gate, so each started on evidence from before the move. An upstream end had the same effect.
- **Fix:** The new ID of an announced publication has a gate at the time of the replacement. A publisher without input for 0.5 s, which is the least time from a move to the final version, also becomes silent, so its new IDs are not claimed. After an upstream end, the new ID waits until the publisher is heard again or is silent.
- **What did not work:** Postponing the new incarnation until all publishers were heard or silent let relays that had forgotten the old IDs start them, which was a second restart. Making every publisher silent passed the tests, but by the announcer's rules lets a standby start before a live primary.
- **What remains:** If a publisher vanishes by chance within 0.5 s before the final version arrives, another relay can start its new ID on its last evidence, as in any takeover just after a departure.
- **Test:** `TestReplacedProcessDoesNotRestartTheNameOfAnUnheardPublisher` and `TestUpstreamEndDoesNotRestartTheNameOfAnUnheardPublisher` fail without the fix. `TestNamesOfAPublisherWithAnyRoundTripReturnAfterASecondProcess` guards the recovery. On real processes the tester's case failed in 3 of 12 runs before, and in 0 of 12 after, in 6 of which the final version reached the first process.
- **Cost:** At the viewers of a process whose set was ended, a live name's restart has a gap until its publisher answers the next ping. In the tester's case that publisher had moved, and the gap was 1.3 to 1.5 s. The new ID after an upstream end comes up to two ticks and the publisher's round trip later.
  An independent model tester measured a gap of 0.7 to 0.9 s for a nearby publisher, at a relay that also had one with a round trip of 660 ms.
