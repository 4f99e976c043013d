# A standby started although its end was only awaiting a retransmission

- **Found by** an independent model tester of the core. A second tester saw 863 reappearances in one run with 8% loss at the publishers.
- **How it showed:** Both publishers left, and the packet with the standby's end was lost. The name ended and started again. With 8% loss and round trips of 400 to 700 ms, 7 to 35 of 480 names did so. One packet carries many ends, and each watcher counts, which fits the 863. That run did not repeat in five attempts.
- **Cause:** The acknowledgement of a ping passed the lost packet, and counted as evidence from after the gate.
- **Fix:** The stream gate already decrypts each packet. It now records gaps in the packet numbers, and full packets, which show a queue. A standby's evidence is the time before which all of its client's data has arrived. Under continuous loss it gets the answers 0.5 s late, and must be listed on a new announce stream once the origin has ended the name. This replaces three holds that guessed a loss from a missed ping.
- **Failed attempts:** A hold after each missed ping did not see a lost end alone. A listing of all names took up to 16.5 s in a session with 10,000, so the request has the common prefix of the names in question. A delay of 1.25 s instead of 0.5 s added 1 s to a standby's start.
- **Test:** `TestStandbysWhoseEndsAreLostDoNotStart`, `TestAnswerShowsDeliveryOnlyWithoutALossOrAQueue`, and `internal/routing/publisher_session_test.go`. Seven settings had 60 reappearances in 2,592 trials before the fix, and none after it. With Chromium over WebTransport, 33 of 80 on a congested uplink and 3 of 80 on a lossy one became none.
- **Cost:** With loss or congestion, the median start of a standby took up to 0.3 s longer, and 0.6 s with Chromium.
- **Limit:** The origin sees no gate of a relay that alone has lost the primary. Under continuous loss, such a relay has only the 0.5 s.
- **The remainder,** 2 of about 10,000 trials, was probably [the timeout of the listing](standby-end-waits-in-its-client.md).
