# A large burst behind `moq-relay` loses frames after its end (open)

- **Found by** a model tester of the clients. Version 0.4 has it too.
- **How it showed:** `publish` sent a file of 40 to 60 MB and exited with 0. Its viewer behind a transit `moq-relay` lacked lines after the 4,096th, and got the result `unknown`. A file of 20 MB arrived, and so did 60 MB if the input stayed open for 15 s.
- **Cause:** A tunnel continues a group on another stream after 4,096 records, and `moq-relay` sends the newest stream first. The border cannot pass on the frames that overtake, and evicts them above its limit of 32 MiB.
  It then opens tunnels for them, which `moq-relay` refuses as `unroutable` because the name has ended. The origin hears of no request, so it acknowledges the log.
  The refusals are in `moq-relay`'s log. The reordering and the eviction are by reading, and the test's model of them loses the same frames.
- **Fix:** None was built. These were considered:
  - The subscription's ordered flag. `moq-net` 0.3.18 ignores it (`lite/subscribe.rs`).
  - Leaving overtaking streams unread. They would hold the flow-control window of the whole link, which the overtaken stream needs.
  - Failing each publisher of over 32 MiB through a tunnel. Every long track would fail falsely.
  - A request for an ended name, or a report of the loss to the origin. Both need a route that `moq-relay` no longer has, like the last frames after an outage.
- **A frame of exactly 32 MiB** never crosses either: its record has a header, so the stream exceeds `moq-relay`'s limit of a group. A fix needs records that span streams, which must be negotiated.
- **Tests:** `TestBorderGetsTheEvictedFramesOfAConfirmedLog` and `TestLargestFrameFitsTheGroupsOfAnExternalRelay` are expected to fail.
