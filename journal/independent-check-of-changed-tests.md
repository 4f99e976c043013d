# Independent check of the tests changed between `7af23a1` and `3b0b48fc`

A model that changed none of them compared each listed replacement with its predecessor, by reading.

## Weaker

| Test | What it no longer checks |
| --- | --- |
| `TestViewersStayOnAirThroughTheRunbook` | Which build the relays run after each phase: `\S+` matches any version, so a rollback that kept the new binary passes. It also lost the verdict of `mesh` and the protocol of the four links. Its freeze limit is the same. |
| `TestMissingSamplesHaveInfiniteLatency`, for `TestFrameLatenciesIncludeMissingFrames` | Which frames count as missing. It checks only the percentile for a given count. |
| The script `origin-restart.txt` | The early end after a restart of the origin, which moved from 0.72 s to 4.3 s. That is a [deliberate change](publisher-moves.md), and more than regenerated announce lines. |
| `TestGapsOfAStreamAreLimited` | Its bound follows `minFragmentCount`, and rose by 56 fragments. |

Their owner has since changed three of them, which nobody has checked yet.

| Test | Now |
| --- | --- |
| The runbook's | Compares each process's executable with the expected binary, and requires the links' protocols and the verdict `safe`. |
| `TestOnlyFramesThatWereScheduledInTheWindowCountAsReceived` | New, with the frames and the window of the deleted test |
| `TestGapsOfAStreamAreLimited` | Has its earlier bound as a literal. Streams hold 8 fragments again, and only the handshake 64. |
| `origin-restart.txt` | Unchanged. The restarted relay cannot know after 0.5 s that the publisher will not return, so the early end contradicts a move after a crash. |

## As strict, or stricter

| Test | Change |
| --- | --- |
| `origin_restart_lines_test.go` | The setup waits for a further frame. The assertions are the same. |
| `TestCompletedLogIsDeliveredAfterASuccessorHasOvertakenIt` | It also requires the successor's result. |
| `TestCompletionDuringRandomOutages…` | Its expected failure is gone. |
| The vectors of `mediawire`, the unknown type of `v2`, and five other scripts | They follow the formats. |
| The tests of `translate` | Two run only with the capabilities of 7e914c8, with the same assertions. Four run with more builds or versions, and one waits half as long. |
| `TestStatisticsReadNoPublication` | It also clears the name. |
| `TestHostsGetEqualLoadsInOrderOfRegion` | It requires exact assignments of the new rule. |
| The runbook's tests in `test/operator` | `rollout` has the exact order of a rollback, the deploy script has the same assertions, and `TestReadListSkipsCommentsAndBlankLines` covers the list file. |
| `TestNewPathIsValidatedAtFullSize…` | The delay is now on the path. The assertions are the same. |
