# A cut of under 2 s ended a live name at a distant WebTransport watcher

- **Found by** an independent model tester of the clients. A model reviewer had suspected the same timeout of adding load to a slow relay.
- **How it showed:** With a round trip of 400 ms, 4 to 23% of the cuts of 1.6 to 2 s ended a live name.
- **Cause:** The idle timeout of 2 s discarded a session whose path had returned, and four further round trips exceeded the lease of `Watch`.
- **Fix:** The idle timeout is 5 s. After the same 2 s as before, the client dials, and keeps whichever session answers first.
  A publisher still gives its session up at once: its packets would renew its lease while its ends may be stuck. So does a client of a relay without records.
- **Failed attempt:** Four times as many probes late in a silence changed nothing: 19 of 80 simulated cuts of 2 s ended the name, against 16. With the fix none does.
- **Test:** `TestShortCutEndsNoNameAtADistantWebTransportWatcher`.
- **Cost:** A timer every 250 ms, or 50 ms for a publisher. A relay of another implementation that has a longer idle timeout keeps a crashed Go client for 5 s instead of 2 s. The effect on an overloaded relay was not measured.
- **Still open:** With a round trip of 740 ms, 5 of 80 cuts of 1.75 s end the name, against 4 before. A crash with a fallback at a round trip of 300 ms can still restart a publisher.
