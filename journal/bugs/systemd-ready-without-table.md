# A relay sent READY=1 without the table

- **Found by** two independent model testers.
- **How it showed:** `systemctl start` returned in the state `awaiting_source`.
- **Cause:** Any change of state completed the start, and so did a reload.
- **Fix:** The start needs the sources and the table. Only a relay whose dialed peers are all known to be absent starts without one, or the first relay of a fleet would wait for those after it.
- **Test:** `TestRelayHasNotStartedWithoutItsSourceOrTheTableOfASilentPeer`.
- **Cost:** `systemctl start` waits for as long as all peers are silent. A model tester found that the documented installation then hung on its first host, so that now uses `--no-block`. A timeout would give READY=1 to a relay that restarts in a partition.
