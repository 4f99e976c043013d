# A backup peer stayed in use beside a path through moq-relay

- **Found by** an independent model tester of the connectors, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** The next hop was the `backup-peer` although a path of equal length through the external relay worked.
- **Cause:** A hint was verified only if it had fewer hops than the route in use.
- **Fix:** It is also verified if its cost is lower.
- **Test:** `TestExternalRelayIsPreferredToABackupPeer`.
- **Cost:** None measured.
- **Open again** since bbb40bd if `moq-relay` restarts at once, in four of four runs. The cause is not traced. That commit prefers the route in use for 2.5 s after a loss, but selecting again after that time did not help.
  `TestRouteReturnsToARestartedExternalRelay` is an expected failure.
