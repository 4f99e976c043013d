# A name whose end is lost stays for a whole downlink cut

- **Found by** an independent model tester of the listing fixes. de8415a has it too.
- **How it shows:** Packets towards a QUIC publisher are dropped for 20 s, while it starts another name every 300 ms. It ends a name 2 s into the cut, and that packet is lost. The end takes 18.2 s.
- **Controls:** 0.03 s without the loss, and 3.7 s with the Go package.
- **Cause:** The client gets no acknowledgement that reveals the loss, and `Pinger.PollAliveTime` counts its other input as evidence, [as it does PTO probes](timeout-probes-renew-a-lease.md). In a trace, the relay saw the gap in the packet numbers and reported no delivery until the cut ended, but an announced name's lease does not depend on delivery.
- **Failed attempts:** Input counted only for a limited time after a gap in the packet numbers, until the next sample of the round trip. Live publishers on congested uplinks then had false ends. The counts are of 20 publishers in 36 s, from one run each.

  | Limit | The lost end | 32 kbit/s | 64 kbit/s with a queue of 2 s | Downlink cuts of 4 s with 5% loss |
  | --- | --- | --- | --- | --- |
  | None | 18.2 s | 0 | 0 | 1 |
  | 0.75 s | 2.6 s | 6 | 18 | 32 |
  | 2.75 s | 4.7 s | 19 | 15 | 2 |

- **Fix:** Over QUIC, input proves no time after the arrival of the last new acknowledgement. That is the arrival, not the start of its round trip, so a congested uplink with late but regular acknowledgements keeps its lease. It replaces a limit of 4.5 s, with which the end took 7.3 s.
- **Test:** `TestEndThatIsLostDuringADownlinkCutIsInTime`, `TestInputAfterALostEndDoesNotRenewTheLeaseDuringADownlinkCut`, and `TestShortDownlinkCutEndsNoName` for the other side.
- **Cost:** A timely end comes before a false one. In virtual time, publishers sent 160 kbit/s for 35 s with round trips of 20 to 470 ms, queues of 0.1 to 8 s and 0 or 10% loss. These had a false end:

  | Uplink | Before | After |
  | --- | --- | --- |
  | 12 kbit/s | 35 of 240 | 68 of 260 |
  | 32 kbit/s | 0 of 240 | 3 of 260 |
  | 64 and 128 kbit/s | 0 of 480 | 0 of 520 |

  A model tester then found a further case on real processes: an uplink that falls from 3 Mbit/s to between 32 and 100 kbit/s behind a buffer of 5 s. The name ends 4.5 s later, for 7 s or more. A buffer of 1.5 s passes.
  The relay gets packets without a new acknowledgement for a whole lease, as in the cut, and an end behind that buffer would be late too. So the name must end.
  Telling the two apart by gaps in the packet numbers would not help. Without a new acknowledgement, every packet that arrives may have entered the buffer before the client saw the next ping.
  At 3 Mbit/s, 5 s of an uplink of 50 kbit/s are 83 ms of its output. A client that crashes after those 83 ms gives the relay the same input as a live one for 5 s, by when its name must have ended.
