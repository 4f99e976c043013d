# A congested WebSocket publisher ends late (open)

- **Found by** an independent model tester of the clients.
- **How it showed:** A browser that sends 2 Mbit/s over 0.4 Mbit/s stays announced for 6 to 7.4 s after it closes.
- **Cause:** The end waits in the client's own TCP buffer, and the frames before it count as evidence from 750 ms ago.
- **Fix:** None.
- **Failed attempt:** Limiting unused credit to about a second of the client's rate, and ignoring input ahead of an overdue pong, gave ends after 1.2 to 2.1 s. It was undone after a tester showed two worse bugs. FIN and a close need no credit, so a burst of 200 groups lost 190. A falling rate ended live names.
- **Test:** Expected to fail: `TestQueuedFramesOfAClientThatHasLeftRenewNoLease`. Its client is a scripted model of the real one.
- **Cost:** None.
