# A relay was ready before its table if either side lacked CPU time

- **Found by** the project's tests under the race detector.
- **How it showed:** `/readyz` gave 200 with 0 of 3,000 names announced.
- **Cause:** Two ticks without announcements counted as the end of the table, also if the peer had not run, had not yet received the request, or the claims still waited for evidence.
- **Fix:** A tick counts only with a heartbeat of a peer that is not busy, from two round trips on. The relay also waits while a live set has members without a claim, or an origin's claims have no evidence yet.
  v1 marks no end of a table, so a stream that never becomes quiet still counts as complete after 10 s.
- **Test:** `TestRelayIsNotReadyWhileItsPeerIsStalledBeforeItsTable`, `TestTableIsBeingReceivedUntilItsLastNameIsAnnounced`.
- **Cost:** A relay whose longest link has a round trip above 125 ms is ready later, by up to two such round trips.
