# A name that started just before its publisher's move had a gap

- **Found by** an independent model tester of the core.
- **How it showed:** A Go publisher started a name every 10 ms while its relay drained, and its fallback was nearer. One name was absent for 0.4 s, 4 s later. de8415a has that too.
- **Cause:** The start reached the draining relay after its copy had reached the next one. The draining relay minted the higher ID, so the lasting copy was only a standby, which needs evidence from after the end.
- **Fix:** The new session announces after one round trip of the replaced session, or 1 s after the latest `Publish` if that is sooner. It writes the state of that moment, so it cannot start an ended name.
- **Result:** No gap in seven runs with relay processes, with 20 to 200 ms to the draining relay.
- **Test:** `TestStartJustBeforeAMoveReachesTheDrainingRelayFirst`, `TestMoveDelaysStartsUntilAtMostASecondAfterTheLatestPublish`, `TestNameThatEndsWhileAMoveDelaysItsStartIsNotAnnounced`.
- **Cost:** After a `Publish` in the second before a move, the takeover and new names are later by that round trip and about 50 ms. Subscriptions do not wait.
- **Still open:** By reading, the draining relay still wins if loss or a backlog delays the start beyond that wait. A longer wait would use up the lease in which all other names must move (`TestRetransmittedStartReachesTheDrainingRelayFirst`, expected to fail).
- **Regression, fixed:** An independent model tester of the core drained the second relay during that wait. Its late start then won, frames paused for up to 2.4 s, and the name could end.
  A session that is replaced during the wait now announces nothing (`TestSessionThatIsReplacedWhileItDelaysItsStartsAnnouncesNothing`).
