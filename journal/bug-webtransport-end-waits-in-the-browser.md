# A congested WebTransport publisher with many open groups ends late (reduced)

- **Found by** an independent model tester of the fixes. de8415a has it too.
- **How it shows:** Chromium sends 1.6 Mbit/s with one frame per group over 250 kbit/s. Its ends take 6 to 14 s, and its standbys start again for up to 12 s.
- **Cause:** Chromium ignores stream priorities. The delay and the few complete groups fit one packet for each open stream in turn; its source was not read. The open groups accumulate, while acknowledgements renew the lease.
- **Fix:** While eight groups of a track are 5 s behind and within a frame, the relay refuses its new groups. For 5 s after a refusal, 0.5 s behind suffices. The [standbys](bug-standby-end-waits-in-its-client.md) had another cause.
- **Result:** With 1.4 Mbit/s in 25 groups a second over 0.5 Mbit/s, the end took 2.8, 3.1 and 0.6 s after 6, 12 and 30 s of congestion. Before, it took 8.3 s after 20 s. Each is one run.
- **Still open:** A refused group has still cost a packet. Over 250 kbit/s, which is 26 packets a second, the ends took 6.6, 9.5 and 13.7 s (before: 16.7 s after 20 s). Less stream credit would bound that, but `@moq/net` then drops the groups of any burst.
- **Test:** `TestCongestedWebTransportPublisherEndsInTime`. Expected to fail: `TestWebTransportPublisherWithMoreGroupsThanPacketsEndsInTime`.
- **Cost:** The refused groups are lost instead of over 5 s late, and are recorded as a loss for `Subscribe`. An independent model tester lost 143 of 500 frames after 11 s at half of the needed rate.
  Raw QUIC clients of de8415a lost nearly as many, so the rule applies to WebTransport only (`TestBackloggedGroupsOfAPublisherAreNotRefused`).
