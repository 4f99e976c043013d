# An end waited behind frames in the relay's TCP buffer

- **Found by** an independent model tester of access and limits.
- **How it showed:** On a WebSocket of 500 kbit/s an end took 6.4 to 9.6 s, and the client's own broadcast restarted.
- **Cause:** Priorities applied only before the kernel, which held 500 KB.
- **Fix:** Each connection has a `TCP_NOTSENT_LOWAT` of 4 KiB, on Linux and macOS. The listener no longer uses Multipath TCP, where that had no effect.
- **Test:** `TestCongestedWebSocketLeavesItsBacklogToTheRelay`.
- **Cost:** No Multipath TCP for clients. The end took 0.12 to 0.34 s.
