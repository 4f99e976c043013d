# Names reappeared at a relay that was short of CPU time

- **Found by** an independent model tester of the clients' records.
- **How it showed:** At a relay that ran for 10 ms per second, 599 to 687 of 2,000 names ended after their departure and started again.
- **Cause:** An end counted as delivered when its writer took it, and could then wait in quic-go for seconds.
- **Fix:** It counts once the transport has sent it, and a start of that name does not join the same large write. Clean ends are covered too.
- **Failed attempts:** With ordinary writes, which return while one packet is still buffered, a relay with 2% of a core had 54 reappearances among 200 names. Unbuffered writes had none.
- **Test:** `TestStartNeedsEvidenceFromAfterTheWriteOfItsEnd`.
