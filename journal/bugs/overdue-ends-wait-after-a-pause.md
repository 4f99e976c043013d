# A relay that resumed on a busy host ended names late, and restarted live ones (reduced)

- **Found by** lab runs of `peak-relays-paused`, and an independent model tester of the clients' records.
- **How it showed:** 600 relays had 1,790 stale names. Beside 160 busy loops, a resumed relay restarted all its live names in about half of the runs.
- **Causes:**
  1. The relay used 27 to 46 ms of CPU time until its last overdue end, at about 3% of a core. Claims, route reviews and the handshakes of peers that had dialed during the pause ran before or between the writes.
  2. The wait of 400 ms for evidence ran from the resumption, but the first frame left only after the first round, which took up to 400 ms there.
- **Fix:** For up to 1 s, bulk work and incoming peer handshakes wait for the overdue ends. The reviews for a link that resumes are bulk work. The wait runs from the end of the first round, within the same limit of 800 ms.
- **Result:** One run of 600 relays on 29 cores had no stale name and 11 late starts; the previous build was not run beside it. 170 relays on 4 cores still fail.
  Two alternating pairs had 7,373 and 19 stale names against 8,880 and 4,090, no false end, and about twice the late starts. Without the longer wait, two runs had 21,389 and 31,784 stale names, and 13,286 and 32,786 false ends.

| Beside 160 busy loops | Runs | Median of the last end | Runs that restarted live names |
| --- | --- | --- | --- |
| de8415a | 12 | 1.6 s | 6 |
| Before this fix | 12 | 1.3 s | 5 |
| With it | 8 | 1.5 s | 0 |

- **Failed attempt:** A pacer with a target of 1 ms and a factor of 32 removed no stale names among 190 relays, and doubled the p99 of starts among 90.
- **Test:** `internal/node/resumption_test.go`, `TestDeferredHandshakeCompletesAfterTheDeferral`. The class of the reviews has no test.
- **Cost:** After a pause, a slow subscriber can delay starts and new peer links by 1 s. At a starved relay, ends by lease are up to 400 ms later.
- **Still open:** Beside those loops the relay gets 6 ms of CPU time a second, and needs 7 to 20 ms for 8,000 ends. Six of the eight runs missed the limit of 1 s.
