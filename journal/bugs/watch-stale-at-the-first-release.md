# Open: Watch is stale when a relay of the first release fails

- **Found by** a model audit.
- **How it showed:** A publisher was paused, and the viewer's relay of `0556bc2` was killed 3.9 s later. `watch` ended the name 8.0 s after the pause.
- **Cause:** That release reports no leases, and sends a client nothing about a lost publisher until its lease expires.
- **Why the client cannot keep both promises:** Its input is the same whether the publisher was lost 4.5 s before the relay fell silent, or is alive.
  A timely end would have to come after 0.5 s of silence, which would restart every name at each reconnection and short outage. That was not tried.
- **Test:** `TestWatchIsNotStaleWhenARelayWithoutLeasesFailsBeforeTheEnd` is expected to fail.
