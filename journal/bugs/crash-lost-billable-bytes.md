# A crash lost the bytes of all open sessions

- **Found by** the checks of the fleet, and repeated by an independent model tester.
- **How it showed:** The access log had 0 of 3.5 MB after a session of 70 s.
- **Cause:** Bytes were logged only at the end of a session.
- **Fix:** Every 10 s, sessions whose last record is 45 s old get a `names` record with their new bytes, and the file is synchronized. Readers already sum those records.
- **Test:** `TestAccessLogLacksAtMostAMinuteAndCountsNoByteTwice`.
- **Cost:** One line per viewer every 50 s, and one fsync every 10 s.
