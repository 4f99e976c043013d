# Pings overloaded a starved origin, and its names ended

- **Found by** two independent model testers.
- **How it showed:** An origin with 4% of a core lost the names of its 200 idle publishers. An overloaded upgrade of 120 relays had about 470,000 false ends.
- **Cause:** Late answers caused up to eight pings per session, each with its own probes, and each result waited for the relay's mutex.
- **Fix:** The event loop sends one probe per tick and polls the answers. A late relay spreads the probes over up to 1.5 s. Neither case has had a false end since.
- **Test:** `TestLateAnswersCauseNoFurtherProbes`, `TestLateRelaySpreadsItsProbesAndKeepsItsPublishers`.
- **Cost:** The stamps of a late relay with many publishers are up to 1.25 s older.
