# Standbys and hubs under load

Latencies are from 600 relays on an otherwise idle virtual machine with 32 EPYC cores, in the 15 s form of each scenario with seed 31902. Each figure is one run, and equal runs
differ by about 10%. The first run on a fresh machine is left out, except where noted.

## Stale names at gateways

`production-uneven` on `tiered` had a few stale names in every run. All of those listed were at gateways, and belonged to publishers that had left silently in the first storm.
Their leases expired 4.55 s later, just as the second storm began. A gateway has the CPU share of an edge and up to 100 links, so its first rounds of a storm took longer than the 450 ms
that a lease leaves. Early expiry did not apply, because it follows the lateness of two past ticks.

| Option | Slowest end, ms | Stale names | Outcome |
| --- | --- | --- | --- |
| Before (the first is a warm-up) | 5,172; 5,313 | 4; 15 | |
| On a shared host, the lead grows by a tick per 24 links | 4,807 | 0 | **Kept.** `TestHubOnASharedHostEndsASilentPublisherEarly` |
| Also no pause for a silent publisher, and 500 ms more lead at every late relay | 4,678 | 0 | Not kept: the starts were no faster (11.3 against 11.7 times the floor), and every publisher's outage would get less time. |

The cost: at a hub of a shared host, a publisher that is silent for over 3.8 s restarts, instead of 4.55 s.

## Late takeovers while a table loads (N15)

The false ends of `deep` with a quarter of standbys are takeovers that come over 8 s after both publishers began, because the newer claim does.
An origin marks its standby as slow, which ages that lease by 1 s. On a path of 16 links the lease was then within 2 s of its expiry, so every relay applied the pause for a near deadline.
That pause delayed the claim which alone would have replaced the standby.

| Change | Cold table, s | Late takeovers | Outcome |
| --- | --- | --- | --- |
| Before | 13.3 | 1,424,598 | |
| The lag is no near deadline | 7.8 to 8.4 in 4 runs | 9,081 to 58,788 | **Kept.** `TestLagOfADistantStandbyIsNoNearDeadline` |
| Also: the marks of 10,000 standbys travel with the stamps, and not each at once | 7.6 and 8.6; with the three small variations below 6.8 to 8.1 in 7 runs | 0 to 115,180 | **Kept.** Packets per link fell from 2,760 (one run) to about 2,330. `TestMarkOfAStandbyTravelsWithTheNextStamp` |
| No expedite request for a gate beside overload; none at all from a late relay | 7.9; 8.0 | 14,750; 45,841 | No gain |
| The pause for throughput from 30 ms; whole rounds during it; both (each with the marks, and without requests) | 7.1; 7.4; 6.8 | 11,726; 9,108; 243 | Within the spread, and not measured on other families |
| No pause near a deadline; no pause at all | 8.2; 10.5 | 37,968; 374,854 | Worse. Without pauses the stamps age, and the expedite requests more than double. |

Without standbys the same table takes 6.2 s. The load is now bound by CPU time, and the scenario is at its limit: a takeover must follow within 8 s, and those whose origin had no fresh stamp wait 1 s more.
A fresh machine (12.4 and 13.0 s) or a busy host still fails by far. Sending contested claims first was not built, because the backlog is mostly in flight, beyond any sender's order.

## Reappearances in a storm

One was traced. A name had two publishers, the newer claim arrived 6 s late, and both publishers had left 0.9 s before in a storm of ends. The takeover ended and started the name in one step,
and its end followed 0.35 s later. No relay can tell that case from one in which both stay, except by a gap in every takeover. Two independent publishers leave together almost only in a storm,
though, and a relay sees the storm's nearer ends first. Takeovers from another origin now have the gap during one (`TestTakeoverDuringAStormOfEndsStartsNoDepartedPublisher`).

## Ends beside starts

The scheduler of a saturated host serves a relay that applies ends no sooner than one that applies starts. Bulk work now waits once when a storm of ends begins, on a shared host only.

| Wait | Ends beside starts, p99 over the floor | Starts |
| --- | --- | --- |
| None | 3.4 | 4.2 |
| 100 ms | 3.1 | 4.8 |
| **200 ms** | 2.2; 2.4 | 4.0; 4.9 |

## Batches of input under churn: not kept

From 200 versions a second, a filter sent all small packets to the socket that wakes no thread, and the loop read it by a timer.

| Interval | `production-churn`: relays' cores; p50 and p99 of an end, ms | Starts of `production-uneven` on `tiered` |
| --- | --- | --- |
| None | 21.0; 114 and 210 | 11.3 |
| 8 ms | 20.1; 122 and 217 | |
| 16 ms | 16.3; 131 and 234 | 8.0 |

All three runs of the churn passed. The lab's cores did not fall, so the packets were as many: the run queue of a full host already makes batches of about 10 ms.
The filter would also delay small frames by 8 ms per hop, for a fifth of the CPU time.

## Resident memory

An idle relay has 25.3 MiB against 21.9 of 7e914c8. Pages of the larger executable, which all processes of a host share, are 2.2 MiB of that difference, and the heap is 1.2.
That explains the whole difference at 600 relays. Nothing was changed.

## Schedules

| Seeds | Violation | Outcome |
| --- | --- | --- |
| 972003214, 1200019634, 1200052143, 1200062833 | A name starts after its client has ended it. A new session replaced a publisher during a pause of the origin. Its hold expired at once, since it had never been heard, and the renewal passed the gate of 7e914c8. | Fixed: such a publication is withheld. `unheard-successor-behind-release.jsonl` |
| 1100034809 | Two restarts after a partition. A standby that was known before it counted as just started, and took over before the newest claim arrived. | Fixed. `old-standby-returns-before-the-newest.jsonl` |
| `severe-overload` 28 | Two gateways drain at 0.004 cores per relay, and five names end falsely at two relays. Their starved origin had marked them as slow, and the remaining gateway forwarded no stamp for 1.6 s while it took over the routes. | Open |
| `severe-overload` 8, 14, 31, 82, 86, 88 of 100 | Starts or routes take more than 10 s after the last fault. | Open. `TestSevereOverloadOnlyDelaysStarts` |

A test of the simulation is now either an assertion or an expected failure that fails when the issue disappears. One that needs a rare seed searches until the first, so that a change of the core does not decide it.
A search of the simulation's packages for map iteration, clocks and random seeds found one dependence: the order of two live sets of one origin in the check of the initial table. It is fixed.
Two hash seeds remain random. That of the name index changes no result, and that of the gate archive could through a false positive, which has a probability below 10^-11 per start at these sizes.
