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

| Rules | Schedules of `general` | Failures |
| --- | --- | --- |
| Before these changes | 90,000 current; 100,000 mixed | The four fixed seeds from 1100000000 above, and four late starts: 1100009820, 1200035205, 1200051777, 1200083764 |
| Without the standby's deferred mark | 40,000 current; 50,000 mixed | Two late starts: 1300028188, and 1400000009 at a relay of 7e914c8 |
| Final (30a0c235) | 60,000 current from 1500000000; 70,000 mixed from 1600000000 | None. The million was not reached. |

Each late start exceeded its 3 s by less than 0.5 s. Eight targeted families of 4,000 schedules with current relays had one failure, `moves` 1700002546: a publisher moves while a transit relay crashes, and its name restarts.
That is a known case, but this seed passes without the deferred mark, which shifts its timing.

## Final runs

07e88e04 and 7e914c8 alternated under the lab of 07e88e04, with `lab run --binary`, default settings and the 15 s form. Each cell has the seeds 32001, 32002 and 32003. Latencies are p99 over the floor.
Two shortened runs warmed each machine. In the runs marked \*, the host withheld about a quarter of the CPU time.

| Case | Build | Ends | Starts beside ends | Ends beside starts | Cold table, s | Steady cores | RSS, MiB | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `production`, `regional` | 7e914c8 | 2.09; 1.92; 1.99 | 8.00; 6.29; 6.52 | 3.28; 2.89; 2.93 | 6.20; 4.89; 5.12 | 11.2; 10.2; 11.3 | 37.6; 37.7; 37.8 | None |
| | 07e88e04 | 1.68; 1.82; 1.78 | 3.80; 5.37; 4.42 | 2.09; 2.29; 2.30 | 3.30; 3.05; 3.69 | 6.0; 4.9; 6.4 | 40.6; 40.9; 40.8 | None |
| | Half each | 3.46\*; 1.84; 1.94 | 10.32\*; 5.81; 5.76 | 3.92\*; 2.67; 2.88 | 6.49\*; 4.86; 4.26 | 12.3\*; 8.6; 9.1 | 38.8; 39.1; 39.1 | None |
| `production`, `tiered` | 7e914c8 | 1.73; 1.29; 1.59 | 7.05; 5.21; 5.74 | 2.72; 2.03; 2.62 | 5.21; 4.60; 3.87 | 7.6; 6.2; 6.9 | 35.7; 35.8; 36.1 | None |
| | 07e88e04 | 1.69; 1.32; 1.60 | 4.71; 3.67; 4.74 | 2.29; 1.47; 2.15 | 3.19; 3.98; 3.37 | 5.0; 4.0; 5.3 | 37.9; 39.4; 38.0 | None |
| `production`, `flat` | 7e914c8 | 2.18; 2.37; 2.24 | 5.80; 6.03; 6.15 | 3.21; 3.22; 3.26 | 5.27; 4.69; 5.50 | 9.8; 7.9; 9.9 | 38.5; 38.5; 38.4 | None |
| | 07e88e04 | 1.96; 1.67; 1.90 | 5.59; 4.70; 5.66 | 3.74; 2.95; 3.10 | 3.12; 3.08; 3.28 | 6.5; 5.3; 6.8 | 42.9; 42.5; 42.4 | None |
| `production-uneven`, `tiered` | 7e914c8 | 3.02; 2.20; 2.97 | 19.87; 12.60; 14.10 | 4.71; 4.57; 5.39 | 8.24; 5.58; 5.73 | 9.4; 7.2; 8.3 | 37.6; 36.9; 37.1 | 2 stale, 27,003 false ends, 141,892 late starts; 33 stale, 253 late starts; 24 stale |
| | 07e88e04 | 2.44; 2.22; 2.24 | 13.57; 10.63; 12.55 | 5.38; 4.13; 4.57 | 4.07; 3.90; 4.17 | 5.3; 5.8; 5.9 | 38.6; 38.8; 38.3 | None; 6 stale; none |
| `production-uneven`, `regional` | 7e914c8 | 5.04\*; 2.67; 2.33 | 24.33\*; 13.40; 13.92 | 5.95\*; 3.83; 4.06 | 27.87\*; 9.08; 8.27 | 14.2\*; 11.7; 13.3 | 46.4; 40.6; 40.3 | 41 stale, 277,567 false ends, 511,888 late starts\*; 58,689 false ends; 18,448 false ends |
| | 07e88e04 | 4.29\*; 3.63; 2.70 | 21.50\*; 9.92; 10.36 | 6.23\*; 2.61; 3.03 | 6.30\*; 3.71; 4.97 | 10.3\*; 6.2; 7.0 | 40.8; 41.6; 44.0 | 43 stale, 202,314 late starts\*; none; none |
| `production`, `regional`, 30 relays restart | 7e914c8 | 2.94\*; 1.78; 1.99 | 36.06\*; 25.92; 26.28 | 8.20\*; 4.10; 3.51 | 10.58\*; 5.33; 5.15 | 13.8\*; 10.7; 12.0 | 38.7; 39.3; 39.1 | 1,645,810\*; 612,082; 440,973 late starts |
| | 07e88e04 | 2.56\*; 1.90; 1.86 | 15.73\*; 9.13; 8.16 | 4.98\*; 3.51; 3.51 | 4.95\*; 3.96; 3.48 | 7.7\*; 5.3; 6.3 | 42.1; 43.5; 42.5 | 7,662 late starts\*; none; none |

Every target of the table is missed. The mixed runs shared no machine with those of `production` on 7e914c8 alone, and their medians are no worse, except in RSS.
The ends of `production-uneven` on `regional` are slower than with 7e914c8 and than before these changes (2.2 to 2.4, other seeds). The cause is not traced.

**The stale names are rarer, and not gone.** The first of the six was again at a gateway, 0.33 s late. Its lead was either too short for its number of links or absent, which the run does not show.
A lead for every hub, whatever its lateness, is the next thing to try.

These are runs of 07e88e04 at their full length:

| Scenario | Seed | Result |
| --- | --- | --- |
| `upgrade` on `tiered` | 32005 | Passed |
| `production-churn` on `regional` | 32005 | Passed, with 21.6 steady cores in the relays |
| `peak-busiest-gateway`, `-gateway-killed`, `-link-capped`, `-loss` and `-region-restarted` on `regional` | 32004 | Passed |
| `peak-origin-killed`; `-region-cut`; `-relays-paused` on `regional` | 32004 | Failed with 5,218; 3,682; 926 late starts, and nothing else. They are not traced, and no earlier build ran these seeds. |
| `production` on `deep` with a quarter of standbys | 32005 to 32007 | All failed. The table took 7.5, 7.8 and 7.1 s, with 3,721, 47,733 and 1,295 false ends, of which the first were in the preload, and 33, 36 and 0 late starts. The last had one `name_reappearance` 18 ms into a storm, probably before that relay had seen the storm. |

Not run: `production-uneven` and `upgrade` on `flat`, `production-1000` and `dense`.
