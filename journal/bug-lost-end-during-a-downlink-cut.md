# A name whose end is lost stays for a whole downlink cut (open)

- **Found by** an independent model tester of the listing fixes. de8415a has it too.
- **How it shows:** Packets towards a QUIC publisher are dropped for 20 s, while it starts another name every 300 ms. It ends a name 2 s into the cut, and that packet is lost. The end takes 18.2 s.
- **Controls:** 0.03 s without the loss, and 3.7 s with the Go package.
- **Cause:** The client gets no acknowledgement that reveals the loss, and `Pinger.PollAliveTime` counts its other input as evidence, [as it does PTO probes](bug-timeout-probes-renew-a-lease.md). In a trace, the relay saw the gap in the packet numbers and reported no delivery until the cut ended, but an announced name's lease does not depend on delivery.
- **Test:** `TestInputAfterALostEndDoesNotRenewTheLeaseDuringADownlinkCut` is an expected failure.
