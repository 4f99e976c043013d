# A default drain served publishers whose leases it no longer renewed

- **Found by** an independent model tester of the operator's tools. A model reviewer showed that the reason for keeping it was unsound.
- **How it showed:** On a ring of four with links of 150 ms, a drain and an immediate restart left a gap of 0.8 to 1.1 s. A standby at the draining relay started only after the restart, at 3.1 s or more.
  The drain, the start of the process, the handshakes and the claim had to fit into one lease, with a margin of about 1.5 s, which a busy host used up in CI.
- **Cause:** Renewals stopped at SIGTERM, so that the names ended within 5 s of it, although the publisher was connected, heard and served until the exit.
- **What did not work:** Shortening the drain by the measured round trips, and without the wait for subscriptions. Links of 150 ms then had no gap, but those of 200 ms still had 1.2 s.
  Renewing had been tried and rejected, because the names of a publisher that did not return ended 5.6 s after SIGTERM. But the promise runs from when a publisher leaves or is unreachable, which is the exit.
- **Fix:** A drain renews until the exit. `StopLocalRenewals`, the estimate of the time before a restart and the shortened waits are deleted. A reload can now prolong any drain. The lab's plain publishers close their sessions at `stop`, so traces keep their meaning.
- **Test:** `TestStandbyAtADrainingRelayStartsInTime`, `TestDrainAndRestartCauseNoGapForADistantPublisher`, `TestDrainAndRestartBehindALongLinkCauseNoGap` and `TestViewersThatLeaveDuringADrainCauseNoGapForAPublisherThatStays`,
  in virtual time and with 2 s between the exit and the start. All four fail without the fix.
- **Cost:** The names of a publisher that stays and never returns end within 5 s of the exit instead of SIGTERM, so up to 5 s later. Behind long links the drain no longer shortens itself, and takes up to 5 s.
