# A storm in a dense mesh expired leases

- **Found by** a model developer, in a lab run of `production --family dense`.
- **How it showed:** 600 relays with 66 links each had 956,830 false ends and 191,328 stale names on 32 cores.
- **Cause:** Each change of a live set crossed every link, as urgent work without a bound. With 120 relays and 60 links each on 4 cores, 5,000 ends caused about 90 MB of control traffic, and their p99 was 1.9 s.
  By reading, stamps older than 2.25 s then also crossed every link at every tick, so lateness added work.
- **Fix:** During a storm or a shortage of CPU time, a relay floods only 8 of its links to peers with 16 or more neighbors. The others carry versions in stamps, a change only if the peer has not reported it after four heartbeats,
  and other stamps every 2 s. No message is new.
- **Result:** The small case had a p99 of 0.7 and 1.1 s in two runs. One run of 600 relays on 29 cores had no false end, no stale name, and 563,481 late starts of up to 5.4 s.
  That build, like the one with 0.7 s, limited the links without load too. Neither the final build nor the previous one was run at that size beside it.
- **Failed attempt:** Limiting the links at all times. Two full meshes with two bridges, of which one fails, then had a late start in 36 of 500 simulated schedules, against 12 without any limit.
- **Test:** `TestChangesOfADenseMeshCrossOnlySomeLinks`. `TestRedundantLinkBridgesTheFailureOfTheOnlyOtherPath` guards against a regression, and passes without the fix too.
- **Cost:** Under load, an end or a stamp whose only path is such a link is up to 1 s later, and so is a start.
- **Still open:** The late starts. The relays and the lab use 24 of the 29 cores without a storm.
