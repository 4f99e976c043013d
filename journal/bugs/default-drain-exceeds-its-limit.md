# A default drain took over 5 s

- **Found by** an independent model tester, as one run of 5.05 s.
- **How it showed:** With 1,600 WebSocket clients that answer neither GOAWAY nor the close, the process exited after 4.95 s, and after 5.16 s if its log was blocked.
- **Cause:** The clients or the routes had 4.6 s and the close 0.3 s. That left 0.1 s for the flush of the log, which may take 0.2 s, and for the exit.
- **Fix:** The drain ends after 4.7 s. Many clients have 4.4 s before the close, and a handover that uses all of its 4.6 s leaves the close 0.1 s. The two cases now take 4.74 s and 4.94 s.
- **Test:** `TestLongestDefaultDrainLeavesTimeForTheExit`.
- **Cost:** More than 880 clients have up to 0.2 s less to move.

Two other leads were examined with it:

- `Shutdown` of the Go package had once taken 40 s. In 400 random sequences of drains, kills, cuts and republications on real processes it took at most 3.0 s. The cause is unknown; its three waits may each take 15 s.
- `relaymesh_peer_suspensions_total` returns to 0 with a new session, as its help text says, and the alert uses `increase`. `relaymesh_suspensions_total` kept its value across four cuts and a restart of the peer.
