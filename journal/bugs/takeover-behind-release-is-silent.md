# A takeover behind an earlier release loses frames silently (open)

- **Found by** an independent model tester as a lead, which a model developer reproduced on relay processes.
- **How it shows:** In 36 of 60 random schedules with two drains, a takeover and relays of `de8415a`, `subscribe` exited with 0 without 11 to 60 frames. All were written during the takeover, and the test needs no drain.
- **Cause:** That of short-takeover-skips-lines.md. An earlier release states no production, so the viewer keeps no position in the replaced publication.
- **Earlier builds:** `3cfcc45` also had 36 silent losses. It reported 12 of the schedules that are silent now, but lost further frames at a drain in each of them.
  `178773b` had 29 silent losses, and reported two that are silent since `0564274`: the publisher moves to `de8415a`, is replaced there, and moves to a current relay.
  That report came from the outdated position before the first move, which `0564274` deletes because it repeated frames.
- **Failed attempt:** Keeping a position without a production made the test pass. An idle track then completed with `ErrFramesMissing` although it had every frame,
  because the publisher's other tracks use up group numbers.
- **Test:** `TestTakeoverBehindTheSecondReleaseLosesNoFrameSilently`, an expected failure.
