# `events` ended live names, and was late, behind a backlog

- **Found by** a model tester of the operator's tools.
- **How it showed:** During plain drains with 160,000 names or more, the command output up to 24,556 false ends with the cause `resync`, and could return to an older publication. When 200,000 names expired together, the last end came 10 s late.
- **Causes:** The timeouts that stand for propagation ran on the command's clock, although the remaining streams could be many seconds behind. Each review also sorted and visited all pending names under the streams' mutex, which each event took by itself.
- **Fix:** Absence and gates are measured by the time up to which the streams are complete. A review visits at most 10,000 names, and a stream applies all lines that have arrived at once.
- **Tests:** two cases with a lag in `TestSeveralStreamsOutputEachChangeOnce`, and `TestOneReviewVisitsABoundedNumberOfNames`.

| Seconds from a crash to the last end, one run each on four cores | 40,000 names | 200,000 |
| --- | --- | --- |
| Before | 5 to 6 | 14 to 15 |
| Bounded reviews | | 11 to 13 |
| With batches, and the faster JSON decoder | Under 5 | 7 to 8 |

The mutex is then held for three quarters of the time, and a relay's stream carries 100,000 events a second, so little is left to gain without another format.
