# A lossy link stayed throttled for minutes after 3 s of heavy loss

- **Found by:** An independent model tester of the peer transport.
- **How it showed:** A link with 7% random loss lost 68 to 87% of its frames a minute after 3 s at 50%.
- **Cause:** After heavy loss, loss above 5% held the window at 1.125 times a bandwidth that the window itself limited. That state never expired under a backlog.
- **Fix:** The rule lasts 8 window-limited round trips, or 64 if congestion then returns at the same bandwidth. Up to 40 ms of jitter no longer count as a queue, and a decrease without loss removes only the queue.
- **Failed attempts:** A fixed 48 round trips left media 7 to 10 s behind, against 3 to 5 s. The expiry alone left a link with 50 ms of jitter over 20 s behind in some runs. An unbounded tolerance for jitter raised the media rate under 300 ms of jitter, but delayed announcements on slow links, and was dropped.
- **Tests:** `TestMediaRecoversFromHeavyLossOnLossyPath` in `internal/transport/peerquic`.
- **Cost:** A real bottleneck is probed more often. In virtual time, 100 Mbit/s with 80 ms and a queue of 5 ms carries 77 Mbit/s at an overhead of 1.17, against 82 and 1.07.
