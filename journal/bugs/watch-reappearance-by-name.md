# After a failover, `Watch` could restart a name as another dead publication

- **Found by** a model review of the code, while fixing the ends at a move.
- **How it showed:** Only in a test with a scripted relay: the next relay still announced a second publisher that had left silently before the end.
- **Cause:** The client remembered ends by publication, not by name.
- **Fix:** It remembers them by name, and a start needs a lease from after the end. A relay of 0556bc2 reports no leases, so there a newer publication still starts at once; waiting 8 s would hide each publisher that reconnects.
- **Test:** `TestNameDoesNotReappearAsAnotherDeadPublicationAtTheNextRelay`.
- **Cost:** Such a start can wait for the next lease report, which comes twice a second.
