# A running `Watch` handler kept `Subscribe` from following a drain or a restart

- **Found by** an independent model tester of the clients.
- **How it showed:** A handler of `Watch` called `Subscribe`. After a drain of the relay or a restart of the name, it got neither frames nor an error.
- **Cause:** `Subscribe` shares the announce stream of a covering `Watch`, which is not read while that handler runs.
- **Fix:** Once a call of the handler has taken 5 s, the `Subscribe` calls under its prefix move to one further stream. A queue of events instead would have no limit, and would hold stale starts.
- **Failed attempt:** Another model tester found that a move after 0.5 s, whose entries expired as after a reconnection, froze subscriptions behind a large table after one slow call.
- **Test:** `TestSubscribeFollowsARestartWhileACoveringWatchHandlerBlocks`.
- **Cost:** Such a client receives the announcements of that prefix twice, and its `Subscribe` calls fail if the relay refuses the further stream at a limit.
