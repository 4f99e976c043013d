# A default drain serves publishers whose leases it no longer renews (open)

- **Found by** an independent model tester of the operator's tools.
- **How it shows:** On a ring of four with links of 150 ms, a drain and an immediate restart leave a gap of 0.8 to 1.1 s. With links of 300 ms, a model developer saw inputs that ended in the last 0.2 s
  lose 3 and 8 lines, while `publish` succeeded and `subscribe` kept running. A standby at the draining relay, or a name that is published again there, starts only after the restart, at 3.1 s or more.
- **Cause:** Renewals stop after 150 ms, so that the names end within 5 s of SIGTERM. The rest of the drain, the new links and the takeover must fit into one lease, and those starts need later evidence.
  With 900 clients, stamps stop at the handover, 3 s before the exit, which left a gap of 0.7 s over links of 100 ms.
- **What did not work:** Without the wait for subscriptions, links of 150 ms had no gap, but those of 200 ms still had 1.2 s. Renewals until the handover removed the gap at both delays and the late starts,
  but the names of a publisher that did not return ended 5.6 s after SIGTERM, which breaks a stronger promise. Neither was kept.
- **Workaround:** A `drain-timeout` above the default keeps the renewals until the handover.
- **Test:** `TestDrainAndRestartBehindALongLinkCauseNoGap`, `TestDrainDeliversALateInputOverALongPath`, `TestStandbyAtADrainingRelayStartsInTime`, all expected failures.
