# A standby started although its end was only awaiting a retransmission

- **Found by** an independent model tester of the core.
- **How it showed:** Both publishers left while the standby's path dropped packets for 500 ms. The name ended and started again in 120 of 240 trials.
- **Cause:** An acknowledgement passed the lost packet, and counted as evidence from after the gate.
- **Fix:** A session that shares a name with another publication has its evidence held after any missed ping. The case then had 0 of 240 in two runs.
- **Test:** `TestStandbyWhoseEndAwaitsARetransmissionDoesNotStart`.
- **Cost:** One stream per missed ping of such a session.
- **Still open:** If only the packet with the end is lost, no ping is missed (`TestStandbyWhoseEndAloneIsLostDoesNotStart`). With 10% loss and 150 ms of delay that showed in 2 of 240 trials before the fix, and in 0 of 240 after it. quic-go does not report gaps in the packets that it receives.
