# A delayed clock reading ended all names of a Watch

- **Found by** a model tester who checked a record against the promises. Version 0.4 has it too.
- **How it showed:** After a pause of its relay of 3 s, 14 of 15 watchers whose reading fell into the pause ended a name that the relay kept.
- **Cause:** Each reading replaced the relay's estimate of the client's clock. A delayed one dated every lease earlier by the pause, which the evidence's age already included.
- **Fix:** The relay uses the best reading of two periods. The best of two readings would not do, since a distant client sends two a second.
- **Cost:** The estimate follows a client's stopped clock 1 s later. The client dates no report after its arrival meanwhile.
- **Test:** `TestReadingsThatAPauseHasDelayedDoNotSetTheClientsClockBack`
