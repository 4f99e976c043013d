# Repeated stalls postponed timeouts for good

- **Found by** an independent model tester who checked a record of clients' requests.
- **How it showed:** A transit relay that stalled repeatedly never suspended a cut link, and starts took up to 30 s. Repeated pauses kept 8,400 dead names for 29 s.
- **Cause:** The timeouts of links, probes, claims, hints, the hop limit and leases ran from the latest resumption.
- **Fix:** Only the first stall of a wait restarts it (`timing.Clock.GetWaitDuration`).
- **Test:** `TestRepeatedStallsDoNotHideACutLink`, `TestRepeatedPausesDoNotPostponeTheEndOfALease`.
- **Cost:** None measured. The starts take 2.3 s, and the ends 4.5 s.
