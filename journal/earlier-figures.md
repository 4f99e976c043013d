# Figures that the manual published earlier

The manual now has only figures of version 0.4. These left it, as they stood at a87bc222, where "this build" is that commit or one shortly before it. [measurements.md](measurements.md) lists the runs of de8415a.

Latency is the time from a publisher's start or departure to the announcement at each relay's observer, which is a real client. The
*floor* is the least propagation delay from the origin, and a ratio such as 1.6x is the p99 of the latencies over the p99 of their floors.
The lab's checker judges every run, and each run of a build has a new seed. A cell is the median of the runs, with the range or the worst run in parentheses.

The figures were measured on the second version (`de8415a`), unless a section or row says otherwise. A double dagger (‡) marks an unreleased build between that version and this one.
The machines are virtual, with AMD EPYC cores whose speed varies. A dagger (†) marks a figure from before that version's last changes to the core.
The journal lists the runs.

## The storm on one machine

`relaymesh lab run production --family FAMILY` runs 600 relays in 12 regions on 32 cores. Half of the relays are v1. There are 40,000 broadcasts,
1% loss between regions and 40 events a second of churn. Then 5,000 broadcasts end at once, and later 5,000 end while 5,000 start.
The lab applies a sample of a few thousand of the scenario's 2 million subscriptions.

The table compares this build (`fd51b78a`) with the release `7e914c8` on a 32-core virtual machine, with default settings and the 15 s form of each scenario.
The builds alternated under this build's lab, with three runs each, after two discarded runs. The first three columns of figures are p99 over the floor.
This command runs these cases and the remaining combinations (method, every run):

```sh
go run ./bench announcements --baseline old/relaymesh --short --seed 31901
```

| Scenario and family | Build | Ends | Starts beside ends | Ends beside starts | Cold table, s | Relays' steady cores | Median RSS, MiB | Runs passed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `production` on `regional` | `7e914c8` | 2.01 (1.94-2.05) | 7.1 (6.2-7.2) | 2.9 (2.9-3.2) | 5.2 (5.1-6.0) | 10.5 (10.1-12.4) | 37.5 (37.5-37.6) | 3 of 3 |
|  | This build | 1.86 (1.76-1.88) | 4.5 (4.3-5.1) | 3.2 (3.1-4.0) | 3.5 (3.5-3.6) | 6.3 (5.7-6.3) | 41.1 (40.7-42.1) | 3 of 3 |
| `production` on `tiered` | `7e914c8` | 1.68 (1.62-1.77) | 6.2 (5.7-7.4) | 2.5 (2.1-2.6) | 4.9 (4.5-5.7) | 7.0 (6.7-7.6) | 35.8 (35.8-35.8) | 3 of 3 |
|  | This build | 1.60 (1.57-1.69) | 4.1 (3.9-4.5) | 3.1 (2.7-3.5) | 3.5 (3.0-3.6) | 5.4 (4.7-5.6) | 38.1 (37.4-38.2) | 3 of 3 |
| `production` on `flat` | `7e914c8` | 2.53 (2.15-2.59) | 6.6 (6.1-6.8) | 3.4 (3.2-3.6) | 5.4 (5.2-5.6) | 9.5 (8.7-9.5) | 38.5 (38.4-38.5) | 3 of 3 |
|  | This build | 1.89 (1.86-1.93) | 4.8 (4.6-5.1) | 4.0 (3.6-4.1) | 3.5 (3.4-5.1) | 5.7 (5.1-6.4) | 42.5 (42.1-43.7) | 3 of 3 |
| `production` on `regional`, 30 relays restart | `7e914c8` | 1.78 (1.78-1.94) | 19.4 (16.6-21.6) | 3.5 (3.2-3.5) | 4.6 (4.6-5.0) | 10.3 (9.3-11.4) | 39.0 (38.8-39.8) | 0 of 3 |
|  | This build | 1.70 (1.63-1.86) | 7.6 (6.9-9.4) | 3.2 (3.1-3.6) | 3.2 (3.2-3.6) | 5.6 (5.4-5.9) | 42.3 (41.2-42.3) | 3 of 3 |
| `production-uneven` on `tiered` | `7e914c8` | 2.56 (2.25-2.90) | 16.1 (15.6-17.3) | 6.2 (4.6-6.5) | 5.5 (5.4-7.1) | 7.9 (7.5-8.2) | 37.0 (36.9-37.4) | 0 of 3 |
|  | This build | 2.57 (2.40-3.00) | 11.4 (9.8-12.8) | 4.3 (3.8-4.4) | 4.0 (3.7-4.2) | 6.2 (5.7-6.7) | 38.1 (38.1-39.0) | 0 of 3 |
| `production-uneven` on `regional` | `7e914c8` | 2.57 (2.16-2.59) | 13.2 (13.0-18.2) | 4.3 (4.2-5.0) | 7.9 (7.0-10.0) | 12.1 (11.2-12.3) | 40.0 (39.7-41.1) | 1 of 3 |
|  | This build | 2.31 (2.19-2.35) | 10.1 (9.8-11.1) | 2.8 (2.7-3.2) | 4.3 (3.9-4.5) | 7.0 (6.6-7.2) | 41.2 (41.1-42.0) | 3 of 3 |
| Target | | 1.3 | 2.5; with restarts 4 | | A third of `7e914c8` | 0.4 of `7e914c8` | At most `7e914c8` | All |

**Every target for time, CPU and memory is missed.** Relative to the medians of `7e914c8`, starts take 0.39 to 0.76 times as long, the cold table 0.54 to 0.71 times,
and the steady load 0.55 to 0.79 times the cores. RSS is 1.03 to 1.10 times as large. In `production` without restarts, ends beside starts are slower than with `7e914c8`.
A storm is bound by CPU time, so a slower machine shows at once. `production-uneven` on `flat` was not measured.

The cells include the failed runs. This build failed all three of `production-uneven` on `tiered`, with 2, 4 and 1 stale names and no other violation.
There, `7e914c8` had 2 to 47 stale names, up to 6,092 late starts and up to 61 false ends. It also had 31,627 to 234,459 late starts with restarts,
and 4,585 and 128,755 false ends in two runs of `production-uneven` on `regional`, the second with 46,137 late starts.

### Other families and faults

These figures are of `de8415a`, with the whole 25 s of `production`. Each family has three runs, and all of them passed.

| Family | Floor, ms | 5,000 ends | 5,000 starts | Cold table, s | Relays' steady cores | The lab's cores |
| --- | --- | --- | --- | --- | --- | --- |
| `scale-free` | 246 | 1.41x (1.83x) | 5.7x (7.7x) | 5.2 (6.6) | 8.3 (9.5) | 3.2 (3.7) |
| `deep` | 382 | 1.25x (1.56x) | 3.1x (5.6x) | 6.3 (8.3) | 15.5 (15.6) | 4.8 (5.0) |

`peak-region-cut` on `flat` passed two of two‡. These variants had one run on each family named:

| Variant | Result | Target |
| --- | --- | --- |
| Ends with all relays on v2 | `regional` 1.79x, `flat` 2.90x | 1.6x |
| Ends while the busiest gateway dies | `tiered` 1.72x, `regional` 2.03x, `flat` 2.11x | 2.5x |
| That gateway has the table after its restart | `tiered` (92 links) 0.73 s, `flat` 0.77 s, `regional` 0.94 s | 1 s |
| Relays' cores without churn or subscribers† | `deep` 9.1 | 5 |

On `tiered`, the latest run of each of the eight `peak-*` faults passed†.

## Overload at 600 relays

These are runs of an earlier build‡ on 32 virtual Xeon cores, with `--seed 28101`, and with 28102 where a row has two figures. None had a stale name or a reappearance.

| `relaymesh lab run` | Cold table, s | Result |
| --- | --- | --- |
| `production --v1-binary`, with `7e914c8` as that half | 7.6 | Passed |
| `upgrade-release --old-binary`, from `7e914c8` and back | 5.1 | 21 late starts |
| `production --family deep --set workload.standby_share=0.25` | 13.3; 12.9 | 67,225 and 87,819 late starts, and 1.6 and 1.5 million false ends. In the first run, all of those are in the preload and concern names with two publishers, whose takeovers are late. |

## Overload on 8 cores

| Workload | Runs passed | Result | Target |
| --- | --- | --- | --- |
| One region of 110 edges and 3 gateways, with 0%, 50% and 100% v1. In a storm, a gateway is killed, paused or left alone. | 45 of 45 | The ends' p99 is 208 ms (320) when the gateway dies. | 400 ms |
| `reroute`, `drain-gateways`, `region-cut`, `cold` | 12 of 12 | Starts are on time again within 7.6 s. | 10 s |
| `long-lossy-paths` | 104 of 104 | No restart in 10 hours in total, a third of them†. Three of the hours ran on 32 cores. | 10 hours |

From 40,000 to 400,000 names, the cold table costs a gateway with 99 links 1.9 to 8.6 core-seconds, and its RSS grows from 71 to 217 MiB†.

## On several hosts of 8 cores

| Run | Hosts | Runs | Result |
| --- | --- | --- | --- |
| `production`† | 24 | 1 each | Ends take 1.14x on `regional` and 1.21x on `tiered` (target: 1.15x). Starts take 1.9x and 4.8x. |
| `production` on `regional`, with one host partitioned for 6 s during the storm | 12 | 1 | Passed |

## The edge

`go run ./bench edge --baseline FILE --moq-relay FILE` measures one relay whose clients have a connection each, with default settings, on loopback.
The benchmark's README defines the cases. These figures are of `0dad8933`, on a VM with 32 AMD EPYC cores. The command ran three times
with `--repeat 1`, for six minutes each, so the three systems alternated. A cell is the median, with the range. A capacity is the largest load with a p99 below 100 ms, to within 10%.

| One core | This build | `7e914c8` | `moq-relay` 0.17.10 | Ratio, and target |
| --- | --- | --- | --- | --- |
| Storm p99 at 3,300 watchers, ms | 124 (122-127) | 975 (903-1,224) | 2,832 (2,824-2,904) | 0.13 of `7e914c8`; a third: met |
| Viewers of small frames | 3,919 (3,769-3,995) | 1,665 (1,371-1,681) | 1,373 (1,305-1,547) | 2.85 times `moq-relay`; 3: missed |
| Viewers of 2.5 Mbit/s video | 773 (768-833) | 291 (261-348) | 375 (363-410) | 2.1 times `moq-relay`; 2.5: missed |
| KiB per connection | 23.7 (23.5-24.5) | 84.8 (84.8-85.8) | 92.3 (92.2-92.3) | 0.26 of `moq-relay`; half: met |
| Subscriptions per core-second of three relays | 6,739 (4,290-7,590) | 3,840 (1,993-4,508) | 1,738 (1,478-1,796) | 1.75 times `7e914c8`; 3: missed |
| Gateway at 0.6 Gbit/s, Gbit per core-second | 1.87 (1.56-1.92) | 1.56 (1.49-1.68) | 0.92 (0.90-0.95) | 2.0 times `moq-relay`; 3: missed |
| Gateway's capacity, Gbit/s | 4.0 (3.55-4.35) | 2.95 (2.65-3.2) | 1.45 (1.05-1.75) | 2.8 times `moq-relay`; 3: missed |
| Cores for 2,000 idle publishers | 0.169 (0.157-0.172) | 0.422 (0.418-0.476) | 0 | 0.40 of `7e914c8`; a third: missed |

`moq-relay` pings a publisher every 15 s, and relaymesh four times a second. At a gateway's capacity, the generator's cores were 81 to 94% busy with both builds of relaymesh.

| This build | WebTransport, one core | Raw QUIC, 8 cores | Share of 8 times one core; the target is 80% |
| --- | --- | --- | --- |
| Viewers of small frames | 3,805 (3,617-3,854) | 21,969 (20,774-23,653) | 70%, using 5.9 cores |
| Viewers of video | 869 (824-1,032) | 5,076 (4,283-5,117) | 82% |
| Gateway's capacity, Gbit/s | | 4.85 (4.85-4.95) | 15%, using 1.8 cores |
| Storm p99, ms | 128 (106-198) | | |
| KiB per connection | 31.5 (31.3-31.5) | | |

WebTransport is within 25% of raw QUIC, except that a connection takes 33% more memory. On 8 cores, 50,000 connections moved to another relay in 13.9 and 16.1 s.
The third trial failed: a session ended with a stateless reset during the move, which is not traced.
The journal explains the misses of viewers and subscriptions and of a gateway.

## Against BIRD 2

`go run ./bench bird --repeat 3` (method) runs 600 relays without link delay on 32 cores. These figures are of a build shortly before `de8415a`, and were not repeated with this one.

| | BIRD | relaymesh, half v1 | Ratio | Target |
| --- | --- | --- | --- | --- |
| 5,000 ends, p99 in ms | 23,599 (23,858) | 206 (217) | 115x | 100x |
| 5,000 starts, p99 in ms | 1,780 (1,848) | 747 (752) | 2.4x | 5x |
| Cold table of 40,000, ms | 9,704 (10,750) | 4,579 (4,801) | 2.1x | 6x |
| Reappearances | 458,970 | 0 | | |
| Idle cores | 0.0002 | 3.1 (3.2) | | |
| Median RSS, MiB | 23 | 35 | | |

## Workloads that fail

Unless a row names cores or hosts, it ran on 32 cores.

| Workload | Result |
| --- | --- |
| `production-uneven` on `tiered`, this build | Three of three runs had 1 to 4 stale names. |
| `production-1000` on `tiered`‡ | The preload takes 23 to 36 s and saturates the host. Three runs had 12.2 to 13.8 million late starts. One also had 51,843 false ends in the preload, and one 21,950 false ends and 8,043 stale names. `de8415a` had 413,829 false ends and 8.4 million late starts. |
| `production` on `dense`, with 66 links per relay‡ | The relays and the lab use 25 cores without a storm. Two runs had 10,797 and 36,503 late starts, and no other violation. With 22 links per relay one run passed†. |
| `soak`, on 3 cores‡ | Two runs of an hour had 240 and 191 `name_reappearance` and no other violation. The ten that each listed were takeovers that arrived just after both departures, as were all 224 of an earlier run. |
| `peak-relays-paused` on `regional`‡ | One run passed, and one had 35 stale names. A third, on 29 cores, had 11 late starts of up to 3.4 s. |
| `TestStarvedRelayEndsManyNamesInTime`: one relay with 1.5% of a core‡ | Its 20,000 ends take 13 to 20 ms of CPU time. A whole lease leaves it 7 ms, and the shortest 18 ms. |
| `peak-relays-paused` on `flat`† | Some of the 30 resumed relays deliver their overdue ends up to 0.45 s after the limit of 1 s. |
| `peak-region-restarted` on `deep`† | Starts take up to 5.2 s. |
| `peak-gateway-killed` on 8 hosts, of which one is lost | 229 starts were late, and the slowest took 5.0 s. There was no other violation. |
| All 2 million subscriptions on 24 hosts† | The preload does not finish in 45 s. |
| `upgrade` on `flat`‡ | One run had 941,392 late starts, and no other violation. |
| `upgrade` on `tiered` | One of two runs passed. In the other, starts took up to 4.2 s while 30 relays restarted at once; there was no other violation. |
| `relaymesh rollout` of 600 relays from `7e914c8`, with 10,000 names‡ | One run replaced 573 edges without a violation. During the gateways' replacement it overloaded the host and had 6.9 million false ends, and the rollout stopped itself at 590 relays. The cause is not traced. |
| `relaymesh rollout` of 30 relays and back, with Go clients, on shared cores‡ | One run completed, with 8,144 duplicated frames and 42 `name_reappearance`. It was not repeated after later changes. |
| `TestWatchersThatMoveTogetherSeeNoRestart`: 6,000 Go watchers move to a relay with one core‡ | 865 see a restart. |
| `go run ./bench edge reconnection --cores 8`: 50,000 connections, on `0dad8933` | One of three trials failed. `7e914c8` had a false end in an earlier run. |

## Fleet features

`scripts/fleet-checks features` runs 60 relay processes with every feature on, one DNS name as their only peer, and default intervals. They carry 10,000 to 25,000 broadcasts and 20 starts and ends a second,
over loopback without added delay. These are three runs at once on 32 cores, one of them with `-abrupt`, which stops relays at the moment at which they leave DNS.

| Check | Result |
| --- | --- |
| The webhook's directory equals the true set | 0.2 s after 10,000 starts; 2.2 s after an outage of the webhook; 3.2 s after its relay crashed in a storm of ends; 0.4 s after a restart of `relaymesh events` |
| Audience of 120 viewers | Exact for each broadcast |
| Logged bytes against received ones | Within 0.004% in total, and 0.25% for the worst session |
| Takedown, with `source-interval` at 5 s | Applied by all relays 4.1 s after the edit. Each refused the name after a crash and a restart. |
| From 30 relays to 60 and back | No restart of a broadcast. No alert's condition on states or links lasted beyond 1.1 s after the last relay started, or 0.4 s after the last exited. |

`scripts/fleet-checks storm OUT on` and `off` run the lab's `production` scenario with 60 relays and 40,000 broadcasts. On means admin tokens, access logs, a JWKS URL, a source with 1,000 blocked names, a webhook, and `audience` every 5 s.
The figures are the median and range of six alternating runs on 32 cores, over a delay floor of 175 ms.

| p99, ms | Off | On | Change |
| --- | --- | --- | --- |
| 5,000 ends | 194 (188 to 210) | 193 (187 to 204) | -0.8% |
| 5,000 ends beside 5,000 starts | 194 (191 to 199) | 198 (190 to 202) | +1.9% |
| Those starts | 198 (193 to 264) | 206 (194 to 317) | +4.0% |

A relay with one link and 40,000 names has an RSS of 33 MiB with these features off and 35 MiB with them on. One that serves events has 39 MiB while its log holds their 40,000 starts.

One event stream carries about 100,000 events a second.

## External relays

The figures are from 3 cores of an Intel Xeon machine, with `moq-relay` 0.17.10. Upper-case relays are `moq-relay`, and the first relay has the publisher. Ranges are of three runs, and other figures of one.

| Storm, 20 ms round trips | Last start | Last end | Cores while live: relaymesh, `moq-relay` |
| --- | --- | --- | --- |
| 5,000 on the ring `a-B-c-D-a` | 0.37 to 0.41 s | 0.16 to 0.22 s | 0.07, 0.05 |
| 1,000 on an alternating line of 16 hops | 0.87 to 0.93 s | 0.33 to 0.37 s | 0.22, 0.16 |
| 5,000 foreign on `O-c` | 0.43 s; 1.9 s if `c` has just started | 2.8 s | 0.02, 0.08 |
| 40,000 on `a-c-B`, seen at `c` | 0.43 s | 0.28 s | 0.04, 0.00 |

| Table (`-run 'TableStarts\|SlowLink'`) | Last start |
| --- | --- |
| 1,000 on `a-B-c` at 0.5 Mbit/s | 1.9 to 2.1 s |
| 5,000 on `a-B-c` at 1.5 Mbit/s | 2.0 to 2.5 s |
| 5,000 foreign on `O-c` at 1.5 Mbit/s | 2.1 s in four of six runs, 3.1 s in two |
| The same at 0.75 Mbit/s | 5.1 to 5.4 s, and a third of the names restart |

## A herd of clients

In three runs of `go run ./bench herd`, one core served 3,333 clients that dial at once in 5.5 to 9.8 s. With `--clients 10000 --duration 30s` it served 4,750 to 4,950 of them,
and an established tenant saw no restart, and no start or end later than 1.8 s.

## Random schedules

These runs cover `general` and eight targeted families, on five successive builds up to `20fe94c`. The journal has the seeds.

| Relays | Schedules | Failures |
| --- | --- | --- |
| Current | 478,400 | Three false ends, one late start, and one start of a name that its client had ended. That start and one false end are fixed. |
| Mixed with 7e914c8 | 167,600 | One false end, two late starts, and one start of a name that its client had ended |

None had a stale name or a wrong chain, or failed to converge.

All 200,000 schedules on the model from seed 50,000,000 pass. With links of 7e914c8, 7 of 20,000 from seed 200,000 lose frames under an unverified result, because of what that release omits.

## 600 relays with version 0.4

`production` runs 600 relays in 12 regions on one machine, half of them on v1, with 40,000 broadcasts and 1% loss between regions. 5,000 broadcasts end at once, and later 5,000 end while 5,000 start.
Ends and starts are the p99 of the delay to each relay's observer, as a multiple of the p99 of the least propagation delay. [The lab's checker](../docs/lab.md) judges every run.

```sh
go run ./bench announcements --short
```

| Scenario and [family](../docs/scenarios.md#world-families) | Ends | Starts beside ends | Ends beside starts | Cold table, s | Steady cores, all relays | Median RSS, MiB | Runs passed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `production` on `regional` | 1.78 (1.68-1.82) | 4.4 (3.8-5.4) | 2.3 (2.1-2.3) | 3.3 (3.1-3.7) | 6.0 (4.9-6.4) | 40.8 (40.6-40.9) | 3 of 3 |
| The same with version 0.3 | 1.99 (1.92-2.09) | 6.5 (6.3-8.0) | 2.9 (2.9-3.3) | 5.1 (4.9-6.2) | 11.2 (10.2-11.3) | 37.7 (37.6-37.8) | 3 of 3 |
| `production` on `tiered` | 1.60 (1.32-1.69) | 4.7 (3.7-4.7) | 2.2 (1.5-2.3) | 3.4 (3.2-4.0) | 5.0 (4.0-5.3) | 38.0 (37.9-39.4) | 3 of 3 |
| `production` on `flat` | 1.90 (1.67-1.96) | 5.6 (4.7-5.7) | 3.1 (3.0-3.7) | 3.1 (3.1-3.3) | 6.5 (5.3-6.8) | 42.5 (42.4-42.9) | 3 of 3 |
| `production-uneven` on `tiered` | 2.24 (2.22-2.44) | 12.6 (10.6-13.6) | 4.6 (4.1-5.4) | 4.1 (3.9-4.2) | 5.8 (5.3-5.9) | 38.6 (38.3-38.8) | 2 of 3; one had 6 stale names |
| `production-uneven` on `regional` | 3.63 (2.70-4.29) | 10.4 (9.9-21.5) | 3.0 (2.6-6.2) | 5.0 (3.7-6.3) | 7.0 (6.2-10.3) | 41.6 (40.8-44.0) | 2 of 3; one had 43 stale names and late starts |
| `production` on `regional`, 30 relays restart | 1.90 (1.86-2.56) | 9.1 (8.2-15.7) | 3.5 (3.5-5.0) | 4.0 (3.5-5.0) | 6.3 (5.3-7.7) | 42.5 (42.1-43.5) | 2 of 3; one had late starts |
| `production` on `regional`, half of the relays of 0.3 | 1.94 (1.84-3.46) | 5.8 (5.8-10.3) | 2.9 (2.7-3.9) | 4.9 (4.3-6.5) | 9.1 (8.6-12.3) | 39.1 | 3 of 3 |

In the last three rows, the host lost a quarter of its CPU time during one run each, which includes both failed ones. On uneven `regional`, version 0.3 had faster ends (2.67), but false ends in every run.
The least delay is about 175 ms. A storm is bound by the machine's CPU time, and the lab applies only a few thousand of the scenario's subscriptions.
