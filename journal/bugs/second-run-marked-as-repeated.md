# `subscribe` omitted the frames of a program's second run

- **Found by** an independent model tester of frame delivery, as a regression of `f00aaad`.
- **How it showed:** With `de8415a` on the route, a program with deterministic payloads ran for under 8 s, was killed or taken over, and ran again.
  A viewer that joined the second run after group 0 printed nothing for 4.7 to 8.1 s, with no warning.
- **Cause:** An earlier release drops the production ID, so `Subscribe` set `Frame.IsRepeated` on frames whose group, index and payload it had had in its last 8 s. Those of a second run are equal too.
- **Fix:** That comparison is removed. A frame of another publication is marked only if its publisher states the same production, or that it sends groups again.
- **Rejected without an implementation:** Requiring the previous newest group to follow at once, as in a move. A short second run does that too, and so does one that begins with a backlog.
- **Result:** In the three failing cases the first line of the second run came after 0.6 to 0.8 s, as in the two controls.
- **Test:** `TestSecondRunWithoutAProductionHasNoRepeatedFrame`.
- **Cost:** A move [behind an earlier release](move-repeats-lines.md) or [at `moq-relay`](external-viewer-repeats-group.md) repeats frames without the mark again.
  No frame was lost in any run of the [27 mixes of builds](rollback-drain-loses-frames.md), at 40 frames a second:

| Publisher and drain | Mixes with unmarked repeats before | After | Frames per viewer after |
|---|---|---|---|
| Single-frame groups, after 10 s | 0 | 20 | 38 to 67 |
| Single-frame groups, after 3.5 s | 8 | 20 | 38 to 67 |
| `publish`, after 3.5 s | Not measured | 24 | 24 to 79 |
