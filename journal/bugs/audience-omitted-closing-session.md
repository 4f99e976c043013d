# `audience` omitted the bytes of a closing session

- **Found by** an independent model tester.
- **How it showed:** 1 to 5 of 15,000 answers had fewer bytes than the previous one. The command also exited with 0 when it had reported bytes without a name.
- **Cause:** The query read the archive and then the sessions, and bytes could move between the two meanwhile.
- **Fix:** A session moves its bytes under its mutex, and the archive passes them to each query that has not visited it. Bytes without a name give the exit status 3.
- **Test:** `TestAudienceCountsASessionThatEndsDuringTheQueryOnce`, `TestAudienceFailsIfBytesLackTheirName`.
- **Cost:** A query keeps a set of the sessions that it has visited.
