# A congested WebTransport publisher with many open groups ends late (open)

- **Found by** an independent model tester of the fixes. de8415a has it too.
- **How it shows:** Chromium sends 1.6 Mbit/s with one frame per group over 250 kbit/s. Its ends take 6 to 14 s, and its standbys start again for up to 12 s.
- **Cause:** Chromium ignores stream priorities. The delay and the few complete groups fit one packet for each open stream in turn; its source was not read. The open groups accumulate, while acknowledgements renew the lease.
- **Standbys** had [another cause](standby-end-waits-in-its-client.md), and no longer start.
- **Failed attempt:** While eight groups of a track were 5 s behind, the relay refused its new groups. With 25 groups a second over 0.5 Mbit/s, three ends took at most 3.1 s instead of 8.3 s, but a later one took over 5 s.
  Over 250 kbit/s they still took 6.6 to 13.7 s, since a refused group has cost a packet. An independent model tester also lost 143 of 500 frames after 11 s at half of the needed rate, so it was undone.
  Less stream credit would bound the delay, but `@moq/net` then drops the groups of any burst.
- **Test:** `TestCongestedWebTransportPublisherEndsInTime` and `TestWebTransportPublisherWithMoreGroupsThanPacketsEndsInTime` are expected failures.
