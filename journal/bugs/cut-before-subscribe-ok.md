# A cut before SUBSCRIBE_OK loses the first frames silently (open)

- **Found by** an independent model tester as a lead, which a model developer reproduced on relay processes. Relays of `de8415a` have it too.
- **How it shows:** A peer link was cut as the only viewer's request started the Producer. `Subscribe` returned nil without 51 of 100 frames after a cut of 6 s,
  and without 13 after a failover. Cuts of the only link for 1 to 3.5 s lost none.
- **Cause:** Only SUBSCRIBE_OK gives a subscription a position. The repeated request has no start group, so the origin serves it like a new one, from the newest group.
- **Failed attempt:** `Subscribe` counted a loss if a publication returned after an unanswered request. That reported the cut of 6 s, but not the failover, which the viewer does not see.
  A viewer that subscribed during the cut also got `ErrFramesMissing` with every frame.
- **Not fixed.** The viewer cannot tell a lost request from a lost answer, and the origin cannot tell a repeated request from a new one. SUBSCRIBE would need the age of the first request.
- **Test:** `TestCutBeforeSubscribeOKLosesNoFrameSilently`, an expected failure.
