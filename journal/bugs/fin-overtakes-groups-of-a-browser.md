# A browser lost the end of a track and saw a clean completion

- **Found by** an independent model tester of the clients.
- **How it showed:** Chromium had 122 of 150 frames after a cut of 1 s, and 89 of 150 of a cached range over 500 kbit/s.
- **Cause:** FIN was sent 0.5 s after the last write to quic-go, and `@moq/net` discards groups that follow it.
- **Fix:** For a subscriber without a delivery report, FIN also waits for three answered round trips in succession, and has the priority of the groups.
- **Failed attempts:** `Ping` proves a round trip only by a changed sample, so it never returned on a link with a constant delay.
- **Test:** `TestFINOfASubscriberWithoutADeliveryReportFollowsTheGroupsThatACutHasDelayed`.
- **Cost:** Over QUIC, FIN comes three round trips and 150 ms later.
- **Limits:** quic-go does not report the acknowledgement of a stream, so a packet that is lost in each of those round trips can still follow FIN.
