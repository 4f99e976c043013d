# `lab check` passed wrong answers

- **Found by** a model audit of the tests, and an independent model tester of names with several publishers.
- **How it showed:** A name that ended and started again after its last publisher had left passed. By the code, so did a departed publication beside a live one, any chain, another broadcast's frames, and frames that stopped.
- **Cause:** Histories had no hop lists, a start was excused if any young publication could explain it, and stalls were only counted.
- **Fix:** Five new violations. Histories have the hop lists of a sample of names, and frame summaries have the publishers and a count of corrupted frames. Both additions are optional fields.
- **What remains:** A large run checks the hop lists of about 120,000 starts. A stall that ends is still only counted. A seamless change of route is not announced, so its chain is not checked.
- **Test:** `TestVerdicts`, `TestVerdictsOnRoutesOfTheLastRelay`, `TestFramesThatStopForGoodAreAViolation`, `TestFramesMustBeIntactAndFromAPublisherOfTheirBroadcast`. `TestCheckerReportsMissingRule` shows `wrong_chain` and `stale_publication` on relay processes.
- **Cost:** Not measured. A start outside the sample costs one lookup in a bit set.
