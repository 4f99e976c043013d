# A relay was ready with a part of a slow table

- **Found by** an independent model tester of the operator's tools; the case of the first release by the model fixer.
- **How it showed:** With 10,000 names at 250 kbit/s, `/readyz` was 200 after 10 s with 43 to 69% of them, in 4 of 4 runs. Behind the first release it was 200 after 0.8 s, with about 200 of 700 names.
- **Cause:** `synchronizationTimeout` ended the wait whatever the progress. A slow link also delivers so few bytes per tick that it counted as quiet, and the first release has no live set that shows what is missing.
- **Fix:** The timeout does not apply while a transfer continues and the peak number of routed, announced names grows by 32 and by 1/128 per lease. Churn, reconnections and a withheld table do not raise that peak. A tick is not quiet while the peer's heartbeat reports over 8 KiB that have not been applied.
- **Test:** `TestTableThatTakesOverTenSecondsIsNotCompleteEarly`, `TestRelayWaitsForATableThatGrowsForOverTenSecondsButNotForChurn` and `TestRelayIsNotReadyWhileHeartbeatsReportOutstandingAnnouncements` fail without the fix. `TestOnlyATransferCountsAsTableGrowth` guards the bound. On real processes the relay was ready with all 10,000 names after 14 s on v2 and 21 s on v1, and with all 700 after 2.3 s.
- **Cost:** Beside a peer that is never quiet, a relay is ready up to 4.55 s after its table has stopped growing, instead of after 10 s. New starts at that rate prolong the wait as a transfer does.
- **What remains:** Behind the first release, the last 8 KiB can be missing: 27 of 400 names at 100 kbit/s. A relay whose only peer has no table yet is ready without one, since no message reports that (`TestRelayIsNotReadyBeforeItsOnlyPeerHasATable`, expected to fail).
