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

### Why the rest cannot be decided

The four seeds were traced. They are of two kinds, and each has a second history with the same input at our relay.

| Seeds | This history | The other one |
| --- | --- | --- |
| 210683, 213225 | The log began 30 and 316 ms after the viewer's call, for another viewer. 7e914c8 answers 0.35 and 0.92 s after the call, with its newest group, 2 and 4. The earlier groups are due. | The log began 10 s before the call, and has longer groups. The answer is the same, since it has no age. The earlier groups must not be passed, and their absence is no error. |
| 201844, 205318 | A frame was written before a takeover, and retransmissions or a relay's exit held it for over 1.5 s. It is due. | The replaced publisher wrote it 1.5 s after the takeover. It arrives at the same time, since that release states no head. It is not due, and must delay no successor and cause no error. |

A longer wait only moves the second boundary, and pauses every viewer at each takeover for as long. The result in all four is `unverified`, which is what both histories allow.
The other three failures of the series were not traced.

## The soak's rows

- **Nil with missing frames of another call.** A viewer had begun a successor, and then learned that the first log was completed. It cannot avoid that: a crash and a completion behind
  a cut look the same for as long as the cut lasts. It reads the successor up to its head, and returned nil in 1 of 4,416 broadcasts with seed 21. Following the successor would
  fail the checker's rule on completions, so `Subscribe` now returns `ErrDeliveryUnknown` unless the successor has ended too.
  The core had erased the reason of such a result, so that no consumer took it for the track's end. Seed 50113996 had two completed logs, and so lacked one reason.
  A flag states that now, and the same 200,000 schedules pass.
- **An error without a missing frame.** In the histories that were read, a publisher or its origin had crashed, or the viewer's first frames had expired. The checker sees neither.
