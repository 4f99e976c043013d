# PTO probes renew the lease of a publisher that cannot send its end

- **Found by** an independent model tester of the core. de8415a has it too, with 6.8 s.
- **How it shows:** Packets towards 20 QUIC publishers are dropped. Each fills its congestion window and ends a name. 15 of the ends take over 5 s, at most 5.9 s.
- **Cause:** `Pinger.PollAliveTime` counts any input as evidence from 750 ms earlier. PTO probes ignore the congestion window, and count until their gap exceeds 1.25 s.
- **Failed attempts:** Each brought that case to 4.7 s or less, and was undone because a live publisher on a slow uplink has similar input. False ends are of 20 publishers in 36 s; the unchanged code had none.

  | Rule | Result |
  | --- | --- |
  | After 600 ms without input, only a new round trip counts. | It undoes [an earlier fix](input-gap-ends-congested-publisher.md), whose test fails. |
  | QUIC input counts only for 1.1 s after a sample. | 10 false ends at 32 kbit/s, and 18 at 64 kbit/s with a queue of 2 s. |
  | QUIC input without a sample does not count if it follows a gap of 600 ms. | 4 false ends at 12 kbit/s, and 20 with a queue of 8 s. None from 32 kbit/s on, with 35% loss or with short cuts. With round trips of up to 580 ms, one end still took 5.09 s. |

- **Fix:** That of [the lost end](lost-end-during-a-downlink-cut.md), which has the cost.
- **Test:** `TestTimeoutProbesOfABlockedClientDoNotDelayItsEnd`.
