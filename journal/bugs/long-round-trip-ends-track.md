# A pause of one round trip was taken for the end of a track

- **Found by** an independent model tester of the clients.
- **How it showed:** A Node publisher with a round trip of 0.6 s wrote 200 groups and closed the track. `Subscribe` returned nil with 1 of them.
- **Cause:** That publisher sends FIN ahead of its groups and has no delivery report. The origin waited for a pause of 0.5 s.
- **Fix:** The pause must also span three answered round trips.
- **Test:** `TestFINWithoutAReportWaitsForTheGroupsOfALongRoundTrip`.
- **Cost:** On a round trip above 120 ms, such a track completes later.
- **Limits:** moq-lite-04 does not state the last group, so a publisher that withholds groups for longer after its FIN still loses them.
