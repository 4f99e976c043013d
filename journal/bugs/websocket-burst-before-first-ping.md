# A burst at the start of a WebSocket publisher restarts its broadcast (open)

- **Found by** a model fixer of the completion of tracks.
- **How it shows:** A Node publisher wrote 150 kB over 0.3 Mbit/s as soon as it had announced its name, and the broadcast restarted in 6 of 6 runs. With the burst a second later, it restarted in none of 3.
- **Cause:** The first poll of a session counts as a gap, so input is no evidence until a later ping has been answered. That pong waits behind the burst for longer than the lease.
- **Fix:** None.
- **Failed attempt:** The first poll did not count as a gap. The test passed, and a Node publisher with a burst of 300 kB over 0.15 or 0.3 Mbit/s restarted in 0 of 4 runs instead of 4.
  But if it closed or unpublished right after the burst, its end took 6.6 to 14.2 s in 8 of 8 runs. Without the change, 7 of 8 took at most 3.7 s, and one took 14.3 s.
  The change only turns this bug into [a late end](websocket-publisher-ends-late.md), which is worse, so it was reverted.
- **What is left:** Until the burst has arrived, a client that has left sends the same bytes as one that stays.
- **Test:** `TestPublisherThatIsCongestedFromItsStartKeepsItsLease` is an expected failure.
