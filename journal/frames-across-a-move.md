# Frames across a publisher's move

## Problem

A move mints a new publication ID. Once subscribers were no longer told of that, a plain subscriber whose subscription was reset had no reason to
subscribe again. Go viewers had 123 restarts and 606 repeated frames in a rollout of 12 relays.

## Options

| Option | Outcome |
| --- | --- |
| Keep the publication ID | It needs the table at a restarted relay, and new rules for ends. Not built. |
| Derive a plain publisher's log ID from its run | Two origins would write one log, and a new run would corrupt every cache. Not built. |
| **A viewer splices two logs** | Caches stay immutable. Chosen. |

The rollout now has no restart and no lost or repeated frame. With real video, `drain-origin` exported 617 of 617, 583 of 583 and 605 of 605 frames, and
the player stayed live. In the last two it stepped back once by 100 ms, which was not traced.

## Wrong guesses

| Guess | What showed it | Now |
| --- | --- | --- |
| Group numbers identify a new run | A restarted process has its catalog in group 0 again, so the new catalog was never delivered | The query carries a digest of one frame. The restart is then immediate instead of 2.3 s late. |
| The origin can hold its answer until the first frame | The node discards the records of a log that it has not been told of | It answers at the group's header |
| Viewers of 7e914c8 ignore the publication ID | They compare SUBSCRIBE_OK with their announcement, and stalled | The relay states the ID that it showed that client |

## Losses behind 7e914c8

Nine recorded schedules had these causes:

| Cause | Seeds |
| --- | --- |
| An adapter counted a log's age from before its subscription | 105131, 111041 |
| The ID after a completed log did not show its publisher | 103021, 105884 |
| An assumed end was believed although the next log's ID refuted it | 101450, 102767 |
| A reported loss hid an unconfirmed end | 109915 |
| A head was assumed while the route was resuming | 111369 |
| A recovered frame still counted as lost | 3691 |

They pass now. **But 20,000 new schedules from seed 200,000 had 7 silent losses, against 8 in the series that was fixed,** among them 201844, 205318, 210683 and 213225.
So the fixes did not measurably lower the rate. Each of the 7 has the result unverified, whereas 4 of the 8 had claimed to be complete.

## The soak's rows

- **Nil with missing frames of another call.** A viewer had begun a successor, and then learned that the first log was completed. It now reads the successor up to its head before it
  returns. The checker still counts the frames that the successor writes afterwards: 1 of 4,416 broadcasts with seed 21. Following the successor instead would fail its rule on completions.
  In 1 of 200,000 schedules (seed 50113996), this rule omits the reason from the result of a second completed log.
- **An error without a missing frame.** In the histories that were read, a publisher or its origin had crashed, or the viewer's first frames had expired. The checker sees neither.
