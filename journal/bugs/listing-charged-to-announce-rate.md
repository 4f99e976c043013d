# The relay throttled the listings that it had requested

- **Found by** a model tester.
- **How it showed:** A moq-lite-04 publisher of 40,000 names ends 150 a second and starts each again 1 s later. Half of the starts were late, by up to 7.8 s, without any fault.
- **Cause:** Over 128 gated names need a listing of the whole table, and each listed name that was not awaited counted as a start for the limit of 10,000 a second.
- **Fix:** Such a name counts as a 64th of a start, up to the size of the session's table. It is not free, because a publisher can cause one listing after another.
- **Test:** `TestListingsOfTheRelayDoNotExhaustAPublishersRate`.
- **Cost:** A session can cause 640,000 lookups a second at the default limit, instead of 10,000.
- **Still open:** On a slow uplink the listing itself is late (`TestManyGatedNamesOfAPlainPublisherOnASlowUplinkStartInTime`).
