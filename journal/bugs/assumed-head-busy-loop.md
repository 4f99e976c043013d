# Two loops of a relay exchanged queries without a pause

- **Found by** a test in virtual time, which never ended.
- **How it showed:** When a plain publisher's name timed out, the loops of the publisher and of a plain viewer were busy for 1.5 s.
- **Cause:** The viewer repeats its query for an assumed head for that long, and did so at once. Between loops a round trip takes no time.
- **Fix:** It waits for 100 ms.
- **Test:** `TestQueryForAnAssumedHeadIsRepeatedOnlyAfterADelay`.
- **Cost:** The result is up to 100 ms later.
