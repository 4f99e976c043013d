# A congested WebTransport publisher with many open groups ends late (open)

- **Found by** an independent model tester of the fixes. de8415a has it too.
- **How it shows:** Chromium sends 1.6 Mbit/s with one frame per group over 250 kbit/s. Its ends take 6 to 14 s, and its standbys start again for up to 12 s.
- **Cause:** Not traced. Chromium probably serves the announce stream and a listing in turn with all open groups, while its acknowledgements renew the lease.
- **Fix:** None was tried. The relay would have to cancel old groups, or tell a delayed listing from a client that serves none.
- **Test:** `TestStandbyWhoseEndWaitsInItsClientDoesNotStart` is an expected failure for the standby. The late end has no test on this transport.
