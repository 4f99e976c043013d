# One viewer's start group delayed the live frames of others

- **Found by** an independent model tester of the clients.
- **How it showed:** A request for 13 old groups over a peer link of 5 Mbit/s made another viewer's frames 8 s late.
- **Cause:** The backfill replaced the live subscription, and its old groups shared the link with the newest.
- **Fix:** A peer is sent one group at a time, the newest first. The live frames were then at most 0.32 s late.
- **Test:** `TestBackfillOverASlowPeerLinkDoesNotDelayLiveFrames`.
- **Cost:** On a slow link, the oldest requested groups can expire before their turn.
