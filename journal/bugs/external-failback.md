# A backup peer stayed in use beside a path through moq-relay

- **Found by** an independent model tester of the connectors, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** The next hop was the `backup-peer` although a path of equal length through the external relay worked.
- **Cause:** A hint was verified only if it had fewer hops than the route in use.
- **Fix:** It is also verified if its cost is lower.
- **Test:** `TestExternalRelayIsPreferredToABackupPeer`.
- **Cost:** None measured.

## After a restart of moq-relay

- **Found by** that tester's script, which failed again from bbb40bd on.
- **Causes:** That commit keeps the route in use for 2.5 s after a loss. The external relay had become the supplier meanwhile, so its cost was no longer lower, and its verification stopped.
  When its claim returned, nothing reviewed the tree, because it reports no distance. That also prevented the return after a longer outage.
- **Fix:** The supplier's hint is verified at an equal cost, and a proof of a cheaper path through an external relay causes a review of the tree.
- **Tests:** `TestRouteReturnsToARestartedExternalRelay` and the longer outage of `TestRouteReturnsFromABackupPeerToAnExternalRelay` fail without it.
