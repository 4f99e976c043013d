# A congested WebSocket publisher ends late (open)

- **Found by** an independent model tester of the clients.
- **How it showed:** A browser that sends 2 Mbit/s over 0.4 Mbit/s stays announced for 6 to 7.4 s after it closes.
- **Cause:** The end waits in the client's own TCP buffer, and the frames before it count as evidence from 750 ms ago.
- **Fix:** None.
- **Failed attempt:** Limiting unused credit to about a second of the client's rate, and ignoring input ahead of an overdue pong, gave ends after 1.2 to 2.1 s. It was undone after a tester showed two worse bugs. FIN and a close need no credit, so a burst of 200 groups lost 190. A falling rate ended live names.
- **Second failed attempt:** Only byte credit was limited, to a second of the rate, and only after an overdue pong. A close or the end of one track then took 1.2 to 2.1 s, and 4.5 s early in the congestion. But `@moq/qmux` gives its streams credit in turn, without priorities. With an audio track of one frame per group, an end took 11.4 s instead of 6.3 s. Granting 2 s of credit at a time gave 5.2 to 7.9 s. Neither was kept.
- **Third failed attempt:** Frames ahead of a pong that is 1.15 s overdue did not count, and credit was not limited. The lease of a departed client then cannot exceed the 5 s. But a live publisher of 1.4 Mbit/s restarted two or three times in 40 s, over 0.5 and over 1 Mbit/s: each end empties the queue, and each start fills it.
- **Standbys** of such a session [no longer start](standby-end-waits-in-its-client.md).
- **What is left:** Until its buffer has drained, a client that has left sends the same bytes as one that stays. Ending both would restart congested publishers in a loop. The relay could limit credit and also cancel old groups, which loses frames; that was not tried.
- **Test:** Expected to fail: `TestQueuedFramesOfAClientThatHasLeftRenewNoLease`. Its client is a scripted model of the real one, which `TestCongestedWebSocketPublisherEndsInTime` runs.
- **Cost:** None.
