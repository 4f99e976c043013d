# What a border tells an external relay

## Problem

A border kept its first announcement of a publication until its end, through lost routes and new chains, because moq-lite-04 has no update and an Ended reaches the
external relay's subscribers. A model tester showed six cases beside `moq-relay` 0.17.10 in which that hid a working route, three of them for good.

The simulation had missed them. It excused every false end within 8 s of a fault, which is where all are, and dated a missing name by the start of its absence.

## The model of `moq-relay`

A comparison with the source of `moq-net` 0.3.18 (`model/origin.rs`, `lite/publisher.rs`, `lite/subscriber.rs`) confirmed the ranking by anonymity, cost and length, and that a subscription never returns to its session. The model lacked five rules:

| Rule | Consequence |
| --- | --- |
| An Ended hides all routes through its sender, until that sender's next Active. | An obsolete hop list can make the external relay end a name that the border still announces. |
| After an Ended, a stream delays a worse route of the same publisher for 2 s. | A withdrawal of the last route costs most of a lease. |
| A change of route reaches another external relay after 300 ms. | It offers a vanished publisher for that much longer. |
| A hash breaks ties, not the age. | |
| A hop list has at most 32 entries. | |

## Options

| Option | Outcome |
| --- | --- |
| Withdraw a lost route, and repeat a changed one, at once | Not built. Each reroute would restart the name for the external relay's subscribers, and the 2 s above would end it behind that relay. |
| Withdraw once a query shows another route | Not built alone. Two borders that lose their routes together each see the other's, and both withdraw. |
| Repeat a lost route with a padded hop list that ranks last | Not built. Cost ranks before length, so it still hides a route from a further external relay. Its repair is another Ended, which races with the other border's withdrawal. |
| **Withdraw once a query shows another route, in the order of relay IDs** | Chosen. The lowest ID keeps its announcement, and an Active needs no Ended when a route returns. |
| The same, but a route that has crossed an external relay ignores that order | No gain: 0 of 1,500 single faults on links of up to 120 ms had a false end with either rule, against 7 before. |

A wrong guess was that "lost" means unrouted. Relays behind a failed link keep their claims, so the border of the ring had a route until its lease expired. A route without a path and without stamps now counts as lost.
The path alone would not do, since a border behind a draining relay lacks one while its route works.

## Results

A first version of `external-detours` had false ends in 168 of 1,500 schedules. Most of those were changes between two live publishers, which no border can avoid: 45 of 400 schedules
still had one after the first rules. They are now excused after a fault.

In its final form, 4,000 schedules have no violation. 41 of 50,000 new schedules of `external` have one:

| Schedules | Violation |
| --- | --- |
| 32 | A name with several publishers is missing for 3.1 to 5.9 s. In 27 of them one publisher has left silently. |
| 5 | Such a name restarts twice. |
| 1 | Two borders count the restarts of a foreign name differently, which causes a second one. |
| 3 | A foreign publisher is shown for 5.0 to 5.6 s after it has left, while external relays on its route are paused, cut or killed. |

With 40,000 exported names and no traffic, a link's review takes 54 to 63 ms of CPU time a second, against 43 to 52 ms before. With 400 names both take 0.5 to 0.9 ms. Those are three alternating runs on a busy host.

## What remains

An external relay passes on one publisher of a name, and a border offers a new one only after its own gap. Takeovers therefore add up, by about 2 s for each external relay, and a successor that vanishes hides the standby until its lease expires.
Offering a publication during the gap would shorten that, but would let the external relay's own subscribers see a name reappear.
Withdrawing a silent publisher early would end it at the relays that still announce it, if it is only late.

Two fixes were built later, and both were discarded because each trades one wrong answer for another:

| Option | Gain | Cost |
| --- | --- | --- |
| Withdraw a publication that has been silent for 2 s while the border has newer evidence of another through that link | All 25 departure times of a scan of the standby test's scenario pass, against 20. Of 10,000 schedules of `external`, the same 3 still have a missing name. | A pause of 3.9 s at the successor's origin causes a restart that it did not cause before. |
| Repeat the only route after 2 s if it has crossed an external relay and has lost a relay of its hop list | `TestObsoleteHopListOfTheOnlyRouteNamesNoExternalRelay` passes. | One reroute restarts a live name for the external relay's subscribers: 4,573 ends instead of 4,520 in 600 schedules of `external-detours`, none of which has the missing name. |

`reviewLostRoutes` visits every name four times a second. With 40,000 names that takes 1.0 to 1.8 ms a second, of 28 to 51 ms for all of `Link.Run` (three runs on a busy host), so it got no index.
