# One command for an upgrade

## Problem

The runbook had four Bash blocks and two hand-written lists. It replaced one relay at a time (30 relays in 54 s), and one dead, unrelated edge stopped it.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is a peer's admin server? | On the host of its link, at the seed's port; or a template; or a list | Stating it on the wire: 7e914c8, which is the build to find, does not. |
| Has a relay been replaced? | Its uptime is less than that of the observed process would be. | Its version: builds without Git information all report `(devel)`. |
| Is a batch safe? | No member carries transit, and all pairs, members included, stay within 16 hops. | Removing the members from the graph: they stop at different times, so one that still runs could be cut off. |
| How is that computed? | Bit rows, one pass over the links per hop. 600 relays with 22 links need about 130,000 word operations per hop. | The searches of `mesh`, 8 million steps per candidate. They are the reference in a random test. |
| Which batch? | Greedy, so maximal but not maximum; planned again before each batch | A stored plan, which one dead relay invalidates |
| Where do clients go? | At most 25% of a tier around any relay restart. | A share of the whole fleet, which can be all edges of one region |
| What survives a kill? | The deploy commands, which write to files. Their process IDs are saved, and the next run waits for them. | A lock that they inherit: a relay that a command starts would hold it for good. |
| How many publications may a batch move? | 5,000, the storm that `production` tests | No limit: the planner takes light relays first, so one batch of 136 moved 14,630 names. |

A kill between the start of a batch's commands and the saving of their IDs can make the next run start a second command for those relays.

## Runs

One each, with `scripts/lab-rollout` on two tiers. Each has a killed and resumed rollout, two storms and a dead edge. The lab samples the subscribers: 659 subscriptions on one host, and 9,405 on twelve.
One host has 32 cores, which other work shared. The twelve and the sixteen have 8 cores each, of which other tenants took 60% or more at times.

### 600 relays from v1 to v2

The question for several hosts was whether the default batches cause a restart if each relay gets the CPU time that it asks for.

| Hosts, batches | Before the [fix of the pause](#the-pause-that-held-back-the-moves) | Time | False ends | Restarts | Late starts | Lost, repeated frames |
| --- | --- | --- | --- | --- | --- | --- |
| One, 137 edges, no limit on moves | Yes | 174 s | 7.9 million | 21 million | 30 million | 6, 1,707 |
| One with 40% of steal time, 30 edges | Yes | Ended after 61 s | 24,614, from the preload on | 30,036 | 2.8 million | |
| **One, `--max-batch 25 --max-moves 1500`** | Yes | 195 s | **0** | **0** | **0** | **0, 0** |
| Twelve, default | Yes | 100 s | 0 | 10,300 | 34,508 | 0, 0 |
| One, default | No | 98 s | 0 | 206,612 | 250,347 | 0, 0 |
| **Sixteen, default** | No | 101 s | **0** | **0** | **0** | **0, 0** |

- **The batches of edges are the load, and not the gateways.** In the first run all 27 gateways were replaced without a violation.
- A batch of 137 edges costs about 40 core-seconds for their tables and as much for 10,000 moves at 600 relays, which must arrive within a lease. The steady mesh leaves about 10 cores.
  Each gateway then got 0.2 cores, and nearly all suspended links were those of the six gateways with the most edges. In the second default run on one host, 77% of the restarts were in the largest region.
- On twelve hosts the viewers whose names restarted, and did not end in a storm, were on the host with the most steal time, and the listed late starts on the one without idle time. The history was not kept.

### 600 relays from 7e914c8 and back

**The target, no violation, was missed.**

| Hosts, batches | The command | The mesh |
| --- | --- | --- |
| One, with 10,000 names and the lab's own clients, 100 edges | It stopped at 590 relays. | 6.9 million false ends from the last batch of gateways on, at a load average of 860. With the full table, 7e914c8 alone had 305,120 in the preload. |
| Twelve, default, before the fix | Up in 211 s, with 60 s for the dead edge, and back in 294 s | No false end or stale name. 2.2 million late starts, 23,520 `name_reappearance`, 19 `reappearance`, 2 `stopped_frames`, 110 lost frames in outages of over 15 s |
| Sixteen, `--max-batch 50 --max-moves 2500`, after the fix | Up in 163 s, and back in 395 s | Failed: 198,339 late starts, 17,948 `name_reappearance` and 6 `reappearance`, all but the second kind during the storms. No false end, stale name or stopped subscription. The check took 6 minutes and 16 GiB. |

- The two stopped subscriptions began during an overload of gateways of 7e914c8, and one lasted for 114 s. They are not traced. Starved runs of 30 relays had stalls of 20 to 60 s.
- A relay of 7e914c8 that starts beside a restarted origin often waits for its synchronization timeout, so most batches of a rollback take 13 s.

### 30 to 48 relays

| Scenario | Result |
| --- | --- |
| `rollout`, seeds 1, 2 (three hosts), 4 and 8 | Passed |
| `rollout`, seed 5 | Failed: other processes starved the preload, before the first batch. No violation after time 0. |
| `rollout-release`, seeds 1 and 3 | 70 and 105 `name_reappearance`. The first also had 5,759 duplicated frames. Nothing else. |
| `rollout-release` with 8,000 names, seed 7, twice | Invalid: the lab itself was up to 14 s late. Three viewers got a group twice without a mark, after a stall of 15 s behind 7e914c8. Not fixed. |

## The pause that held back the moves

A late relay pauses its bulk work for up to 1 s per quantum once a lease is within 2 s of its expiry, so that the host has time for stamps and ends.
A draining origin renews no lease. So 2.5 s into a batch, every name that had not moved yet caused that pause, which held back the claims that would have continued it.
A quantum of an edge is about 330 names.

The leases of an origin that has begun to drain now cause no pause. They still expire early at a late relay, and their queued ends cause one as before.
In `TestLateRelaySlowsBulkWorkOnlyNearADeadline` such a relay applied 1,548 names in 2 s before the change. The moves after a crash can still meet the pause.
The runs before and after it also differ in other commits, the limit on moves, steal time or the number of hosts, so its own gain at 600 relays is not measured.

## Findings of the first runs

| Finding | Cause | Outcome |
| --- | --- | --- |
| Duplicated frames behind 7e914c8 | After a restart the Go package repeats the open group with `IsRepeated`, as 7e914c8 documents. The lab's Go viewer counted those, although its plain one may repeat a group after a restart. | The viewer now discards marked frames after a restart. A wrong mark is a loss, and a missing one a duplicate. |
| `name_reappearance` | All 175 that were examined are an end and a start within 4 ms: the restart of a move at or behind 7e914c8, for a name that its publisher ends meanwhile. | [A takeover in one step](bugs/one-step-takeover.md). A client could avoid it only by closing before it moves, which gives every viewer a gap. The checker still reports it. |
| `synchronizing` for 20 s | A peer binds the set of an exited process, and its lease ends before the snapshot is due. The relay waited until the set was forgotten. | It waits for one lease at most (`TestTableIsCompleteWithoutASetWhoseLeaseEndsBeforeItsSnapshot`). |

## Drains on real processes

| Check | Result |
| --- | --- |
| GOAWAY for 10,000 clients | Over 3.66 s, at most 1,446 in 0.5 s, and 5,000 to each of two destinations |
| An origin with the only copy of a track's last 12 s | It exited after 5 s, and the viewer got an error. It now stays while a subscriber makes progress, for up to 28 s, and the viewer gets every frame. |
| A publisher that stays through a restart, behind a link with a round trip of 0.5 s | The drain's budget omitted the age of the evidence and the start of the process, so a start that took 0.2 s longer was a restart. With both, the drain ends after 1.4 s instead of 2.4 s, and the start may take 0.8 s longer. |

## The lease of a distant publisher

`TestDrainAndRestartCauseNoGapForADistantPublisher` failed once in CI. Its publisher and its edge each have a round trip of 0.3 s to the origin, and the new claim reaches the edge about 2.55 s after SIGTERM.
The failure showed again only on a saturated host, where that claim arrived after the lease. It did not in 180 runs on a less busy one, so the cause of the run in CI is not proven.

| Cause or guess | Evidence | Outcome |
| --- | --- | --- |
| The origin stopped its stamps 150 ms into the drain, and the last one was a tick and the publisher's round trip old. | Without a restart, the name ended after 3.71 to 4.13 s (48 runs). | Stamps follow until they have reached a fixed time. With 150 ms, the name ended after 4.55 to 4.61 s (24 runs). The time is now the start of the drain, which keeps 0.4 s for the delivery of an end within 5 s. |
| The test's path sent all of the relay's packets to the socket that had sent last. | The session took the refusals of the publisher's dials, and the dials some of the session's packets. | Each source port has its own link. The effect on the delay was within the noise. |
| The test process, which holds the publisher and the paths, is late while 32 tests run. | On a saturated host its timers were up to 1.9 s late, while those of an idle process were within 0.1 s. | The three tests of a drain and restart run before the parallel ones. |
| The session's close is lost. | With that packet dropped, 24 of 24 runs passed. | Wrong guess |
| The emulators keep the test process's Ps, or the collector stops it. | An emulator that sleeps in the runtime, and a run with almost no collections, still had pauses of 0.4 to 0.7 s. | Not changed |

## A herd that shows late

The Go package closes its previous session 3 s after a move. So when a drain decided to exit, at 4.4 s, it had seen only the clients that had moved in about the first second.
If those were fewer than 200, it exited, and all others lost their sessions. Until 4.4 s, each departure of a Go client now prolongs the drain by 3 s. Churn of such clients therefore costs at most 3 s.

| 3,000 watchers and a slow destination | Before | After |
| --- | --- | --- |
| The destination shares its core with a busy process. | Exit within 5 s; 14,390 ends of live names | No end. Over 200 had left by 4.4 s in this run, so the old rule would have waited too. |
| The clients' cores are saturated. | Early exit; 21,930 ends | The source was still running after 23 s; 21,490 ends |

Each figure is one run. `TestDrainWaitsForAHerdOfGoClientsThatShowsLate` has the mechanism in virtual time.

## Rollouts to version 0.5

The question for one machine of 32 cores without other work: does a default rollout of 600 relays from 0.4, or from 0.3, still give wrong answers, and at which build?

Each row is one run of `scripts/lab-rollout` without the way back, with default batches. Other tenants took up to 19% of that machine's CPU time.

| From | False ends, stale names | Restarts | Reappearances | Late starts | Lost, repeated frames |
| --- | --- | --- | --- | --- | --- |
| 0.4, seed 1. The storms fell into the wait for the dead edge. | 0 | 0 | 0 | 91,690, until 18 s. The listed ones are those of a restarted edge's table, after 3.0 to 3.1 s. | 0, 0 |
| 0.4, seed 2. It passed. | 0 | 64, not traced | 0 | 0 | 0, 0 |
| This version with v1, seed 2, with storms during batches of edges | 0 | 0 | 0 | 46, after up to 3.4 s | 0, 0 |
| 0.3, seed 2, with storms during batches of edges | 0 | 24.7 million, all of moves beside 0.3 | 2,135, **all at relays that still ran 0.3** | 10.3 million, after up to 12.8 s | 0, 0. 19 calls of `Subscribe` failed, which was not traced. |

A relay of 0.3 takes the claim of a move for a takeover, and ends and starts the name in one step, even if its publisher's end is on the way.

With 36 relays and 8,000 names, 0.4 passed up and back. 0.3 had 20 reappearances, and 540 repeated frames at viewers that left a relay of 0.3 together with their publisher.
A second run of its way up recorded whether such frames have `MayBeRepeated`, but had none, and neither had the 600.
