# Each cut counted as two suspensions

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** Three cuts gave six suspensions, which raised `PeerLinkFlapping`.
- **Cause:** The link resumed on the peer's first queued heartbeat, and the silence flag of the later ones suspended it again.
- **Fix:** The flag counts only in a frame that the peer sent after it could know of the resumption.
- **Test:** `TestOneOutageCountsAsOneSuspension`.
- **Cost:** None measured.
