# Small groups queued in QUIC without limit

- **Found by** an independent model tester of the clients.
- **How it showed:** A slow viewer of one-packet groups fell 15 s behind. With 40 such tracks it took a relay to 207 MiB of 256, and other clients were closed.
- **Cause:** quic-go copies about one packet per stream without blocking. The forwarder took such a group for sent, so it could not expire, and no limit counted it.
- **Fix:** A group's write blocks once its connection has 8 KiB that may still be queued. A subscription opens its next stream after the previous one's first write, the newest first unless it is ordered. A session's backlog may take only as much of `max-cache-mib` as is still free.
- **Test:** `TestSmallGroupsExpireAtTheMaximumLatency`, `TestNewestSmallGroupGoesFirst`, `TestSlowViewerLeavesOverheadCapacityToOthers`.
- **Cost:** None measured: with 1,500 viewers, `bench sessions` took 61.1 µs per viewer and frame, and de8415a 61.4 (one run each). The peak of the 40 tracks is 62 to 66 MiB.
