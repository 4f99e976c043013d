# A relay was ready without the table behind a restarted gateway of 0.3

- **Found by** a model tester, on real processes.
- **How it showed:** An edge and its gateway of 0.3 restarted together. The edge reported ready with about 1,100 of 40,000 names.
- **Cause:** Version 0.3 sends no table reports, and counted as complete one heartbeat after its first frame, before it had the live sets of its own peers.
- **Fix:** Its frames state its uptime. Below 3 s it counts as waiting for the table. A gateway whose own links take longer than that still counts as complete.
- **Test:** `TestTableIsNotCompleteBehindAReleaseThatHasJustStarted`. `TestTableIsNotCompleteBehindAReleaseWhoseLinksAreLate` is an expected failure: 0.3 does not say whether it expects further links.
- **Cost:** A relay whose only peers are such relays is ready up to 3 s later.
- **First undone,** because its extra frames flipped two schedules that were marginal [for another reason](late-start-behind-too-few-probes.md).
