# Defining a false end

## Problem

The release's checker allowed one restart per real route change, and did not count an end that no start followed within the
run. A killed gateway could therefore excuse millions of ends of live broadcasts. Promise 1 does force some such ends, and the
checker must tell them apart without knowing any relay's timers.

## Options

| Definition | Why not |
| --- | --- |
| The publisher is live and reachable at the instant of the end | Blames a relay whose lease ran out just before a long partition healed, or whose path has only just returned |
| It was so for the last 8 s, as for `max_restarts` | Excuses every end after a cut of 2 s, which is the whole of `region-cut` |
| A working path in any second of the lease | Copies the implementation's lease into the checker |
| **One path has worked for 3 s, or its last interruption was short** | Chosen |

The chosen limits come from the promises. A relay may take 3 s to use a path that returns, and must end a broadcast after 5 s
without news, so only an interruption of more than 2 s can force an end. On a long path, the last news before a cut is older and
the first after it later, by up to a round trip in all. Hence the limit of 2.5 s for the cut plus the round trip, which includes
a cut of 2 s on the 200 ms paths of `production`. The half second is a choice, not a derivation.

The release's core had a false end in 2 of its 5,000 simulated schedules. The one examined was a cut of 1.55 s on a path of
295 ms, with an end 1.1 s after the heal. All its small scenarios on real processes had none.

## A miss

At first, only `ended` lines counted. Together with `max_recovery_ms`, which allows late starts, a relay that closed its
subscribers' sessions under overload would have passed. A lost session now ends every name that it showed.

## Not counted

Ends while no path works, in the 3 s after a restart on the only path, and in the 8 s after any change among a name's publishers.
`excess_restart` still limits those to one per change.
