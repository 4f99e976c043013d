# A burst at the start of a WebSocket publisher restarts its broadcast (open)

- **Found by** a model fixer of the completion of tracks.
- **How it shows:** A Node publisher wrote 150 kB over 0.3 Mbit/s as soon as it had announced its name, and the broadcast restarted in 6 of 6 runs. With the burst a second later, it restarted in none of 3.
- **Cause:** The first poll of a session counts as a gap, so input is no evidence until a later ping has been answered. That pong waits behind the burst for longer than the lease.
- **Fix:** None was tried. It would change which input renews a lease, on which the 5 s of an end depend.
- **Test:** `TestPublisherThatIsCongestedFromItsStartKeepsItsLease` is an expected failure.
