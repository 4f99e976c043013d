# An answered ping revived names that had ended

- **Found by** an independent model tester of the clients' records.
- **How it showed:** A name that ended during a 6 s outage of its publisher, or a pause of its origin, ended by lease and started again for up to 3 s.
- **Cause:** The first acknowledgement renewed all names of the session, while their ends waited for a retransmission or for the congestion window.
- **Fix:** `routing.PublisherSession` withholds the evidence until the pending ends have arrived. After a whole lease it also requests the names again.
- **Failed attempts:** A new request after every silence ended 5,830 of 10,000 live names after a cut of 1.8 s. One after 3 s still restarted a WebSocket publisher after a cut of 2 s. Waiting for the whole answer delayed a new name by 5.8 s. Independent model testers found all three.
- **Test:** `TestNamesThatEndDuringAnInterruptionDoNotReturnWithTheOthers`, of whose five cases four failed without the fix, and `internal/routing/publisher_session_test.go`.
- **Cost:** After an outage of 5 s, the last of 10,000 names on a lossy link returned after 1.3 s instead of 0.2 s.
