# Takeovers without wall clocks, and the rules that remain

## Wall clocks

7e914c8 judged a publication's age by its ID and the observer's wall clock. Only a young one took over in one step, and without the delay of 1 s.
A publisher that moved to a relay with a wrong clock therefore had a gap of about 0.5 s.

| Option for "just started" | Result |
| --- | --- |
| The origin has been reachable for a lease, and its set has grown. | Tried earlier and undone: a set grows with any name. |
| The origin has had a path for 3 s. | A prototype passed both tests of wrong clocks. A table that takes longer than 3 s would count as new. |
| **The member joined a live set whose stamp was fresh.** | Chosen. A stamp applies only after the changes before it, so this is a causal bound. |

A first version forgot that age after 3 s, and a takeover then stopped waiting for a slower table of another origin.
The age decides only the delay. Every takeover is one step, because the publication of a relay that has just started looks like an old one behind a partition.
The cost is that a takeover after a partition can now also arrive just after both publishers have left, like any other. That allowance was needed in 117 of 60,000 schedules; 7e914c8 documented about 3 in 1,000.

Hiding a superseded live set locally, in place of its final version, also ended a predecessor's names in 0.5 s in a prototype. It failed three tests and did not help with a second process, so final versions stay.

## Each rule against a schedule

Each rule was switched off alone, and run against the core's tests and 18,000 schedules of five families.

| Rule | What fails without it | Kept |
| --- | --- | --- |
| A standby waits for a newer one. | 3 of the first 830 schedules restart twice. | Yes |
| At the timeout, the late newer standby starts. | `TestLateStandbyIsAnnouncedOnlyIfHeardAfterItsOwnEnd` | Yes |
| A stall extends that wait. | `TestResumedStandbyOriginCausesOneRestart` | Yes |
| A takeover needs evidence from after its listing. | `TestPublisherThatHasLeftBeforeItsClaimArrivesDoesNotTakeOver` | Yes |
| A late takeover waits for 1 s. | `TestPublicationsThatBecomeReachableTogetherCauseOneRestart` | Yes |
| It also waits for an arriving table. | `TestTakeoverWaitsForATableOnASlowerLink` | Yes |
| A claim that arrives with its predecessor's end passes no gate. | `TestClaimInTheRoundOfAnEndIsATakeoverOnlyAtTheSameOrigin` | Yes |
| The origin defers an end beside a successor and a standby. | 4 of 60,000 schedules, and `TestStandbyDoesNotStartBetweenAnEndAndTheClaimOfItsSuccessor` | Yes |
| Missed takeover | `TestStandbyReplacesASilentPublicationEarlyOnlyAfterAMissedTakeover` | Yes |
| A gap in the takeover by a publication that was announced before, and its exception at an origin | Nothing | No |
| A standby waits for a newer one without a route. | Nothing | No |
| A takeover waits without limit for a late, still newer publication. | Nothing | No |

Two deletions were wrong. A prototype without the deferred end had no failure in 15,030 schedules, which was too few. The extension after a stall
has its schedule among the simulation's scripts, which the first pass left out.

The missed takeover used to end the announced publication only if its origin called it silent. A timeout of 1.25 s for an unreachable origin had caused 3 false ends in 8,000 `slow-standby` schedules.
The loss of the route or of the origin's path needs no timer, and 10,000 such schedules had no failure with it.
