# Measurements of the rebuilt core

These are the runs behind [docs/performance.md](../docs/performance.md), with the failed ones. [peer-quic.md](peer-quic.md#the-adoption-test) has the
comparison with the fork, and [upgrade-order.md](upgrade-order.md) the failed upgrades from the release. Each batch on 32 cores had a new virtual machine that
ran nothing else, but whose host had other tenants. The first run of a batch was usually the slowest, and is included. Ends and starts are p99 in ms / ratio to the floor.

## `production` on 32 cores

| Commit | Family | Seed | Ends | Starts | Cold table, s | Cores: relays + lab |
| --- | --- | --- | --- | --- | --- | --- |
| 93596a8 | tiered | 682493 | 310 / 1.50 | 1,237 / 6.01 | 5.50 | 6.49 + 2.58 |
| 93596a8 | tiered | 208584 | 278 / 1.60 | 1,054 / 6.06 | 3.95 | 6.48 + 2.45 |
| 93596a8 | tiered | 942476 | 264 / 1.56 | 953 / 5.62 | 3.76 | 6.20 + 2.46 |
| 93596a8 | flat | 390358 | 412 / 2.37 | 1,452 / 8.37 | 4.97 | 7.99 + 2.98 |
| 93596a8 | flat | 153327 | 327 / 1.90 | 1,162 / 6.77 | 4.67 | 8.79 + 3.38 |
| 93596a8 | flat | 279394 | 307 / 1.78 | 1,098 / 6.37 | 4.87 | 7.93 + 3.03 |
| 93596a8 | regional | 363261 | 313 / 1.76 | 1,287 / 7.24 | 4.95 | 9.05 + 3.16 |
| 93596a8 | regional | 603527 | 295 / 1.69 | 985 / 5.67 | 4.87 | 8.92 + 3.17 |
| a36f4a6 | regional | 525794 | 373 / 2.13 | 1,692 / 9.65 | 7.62 | 9.21 + 3.68 |
| 93596a8 | scale-free | 925722 | 330 / 1.41 | 1,329 / 5.65 | 5.18 | 8.29 + 3.18 |
| 93596a8 | scale-free | 582478 | 339 / 1.38 | 1,120 / 4.56 | 4.86 | 7.91 + 2.86 |
| a36f4a6 | scale-free | 832282 | 461 / 1.83 | 1,948 / 7.73 | 6.62 | 9.50 + 3.71 |
| 93596a8 | deep | 469209 | 479 / 1.25 | 1,210 / 3.13 | 6.14 | 15.46 + 4.82 |
| 93596a8 | deep | 414640 | 470 / 1.23 | 1,193 / 3.12 | 6.29 | 14.31 + 4.52 |
| a36f4a6 | deep | 700688 | 491 / 1.56 | 1,777 / 5.63 | 8.28 | 15.63 + 4.97 |
| a36f4a6 | flat, all v2 | 547536 | 501 / 2.90 | 1,139 / 6.59 | 4.97 | 8.03 + 3.09 |
| a36f4a6 | regional, all v2 | 88768 | 317 / 1.79 | 1,309 / 7.41 | 4.46 | 8.40 + 3.08 |
| a36f4a6 | dense with `denseDegree = 22` | 231399 | 626 / 3.66 | 2,286 / 13.35 | 5.80 | 11.04 + 3.82 |
| b8934b0 | deep, no churn or subscribers | 712628 | 457 / 1.17 | 1,052 / 2.69 | 5.63 | 9.06 + 2.31 |
| b8934b0 | regional | 9101 | 358 / 2.04 | 2,231 / 12.69 | 7.14 | 9.32 + 3.49 |
| The release | regional | 9101 | 1,080 / 6.14 | 2,180 / 12.40 | 7.29 | 21.53 + 5.22 |
| b8934b0 | regional | 9102 | 393 / 2.26 | 1,646 / 9.47 | 7.70 | 10.87 + 3.86 |
| The release | regional | 9102 | 991 / 5.70 | 1,939 / 11.15 | 6.37 | 21.90 + 5.31 |
| b8934b0 | regional | 9103 | 394 / 2.26 | 1,073 / 6.16 | 4.91 | 8.10 + 2.98 |
| The release | regional | 9103 | 678 / 3.89 | 1,617 / 9.28 | 5.17 | 20.92 + 4.91 |

All of these passed. The release's relays ran in the new lab, which took as many cores with them (4.9 to 5.3) as the old lab had (4.9). So the lab's lower steady
figure comes with the new relays. Their gain in the ends is clear, and that in the starts and the cold table is small beside the variation.
The missed targets were not profiled in these runs. The relays spend 117 to 268 core-seconds on the cold table, so 32 cores cannot reach 1.5 s.

## Faults on 32 cores

| Scenario | Passed | Failed |
| --- | --- | --- |
| `peak-busiest-gateway` | tiered (0b95467, a36f4a6), scale-free (76f421b), flat and regional (a36f4a6) | |
| `peak-origin-killed` | tiered (0b95467) | |
| `peak-gateway-killed`, `peak-link-capped` | tiered (38aa856) | |
| `peak-loss` | tiered (38aa856), deep (76f421b) | |
| `peak-region-cut` | tiered (0b95467), regional (b8934b0) | regional, seed 151507 (76f421b): 4.2 million stale. Fixed before b8934b0. |
| `peak-region-restarted` | tiered (0b95467), regional (b8934b0) | deep, seed 153684 (76f421b): 357,644 late starts |
| `peak-relays-paused` | tiered (a36f4a6) | tiered (0b95467): 1 reappearance. flat (76f421b): 2,798 stale, 52 late starts. regional: 16,034 stale (b8934b0), and 4,267 with seed 359857 (a36f4a6). The listed ones are at resumed relays. |
| `upgrade` on tiered | Its first 29 s (b8934b0). In full with seed 881666 (5368d33), without a late start. | Seed 811820 (341e191): 8,924 false ends and 2.5 million late starts. Its first 21 s (76f421b): 92,825 late starts. |

The other combinations were not run.

## Other failures on 32 cores

| Workload | Runs |
| --- | --- |
| `production` on dense | 76f421b: the links were not up in 50 s. b8934b0: they were up in 25 s, and no relay had the table 70 s later. |
| `production-1000` on tiered | 341e191: no table in 40 s. b8934b0, seed 446720: table in 21 s, ends 5.65x, 12.4 million late starts, 126 false ends, 6 stale. |
| The release as the v1 half, regional | 6.2 million false ends (341e191); 15 million with the busiest gateway killed (341e191); 5.4 million, and no table in 40 s (b8934b0); 8.8 million (a36f4a6). Ends without the fault: 4.45x, 4.5x, 4.13x. |
| The same, tiered | 18 false ends (341e191) and 1,695 (b8934b0), all in the preload, with ends at 4.5x; no table in 20 s (a36f4a6) |
| The control: only the release, all v1, regional | 1,962 false ends in the preload, and none in the storms. **The mixed mesh is worse than this**, and the change at 32228fd did not cure it. |

In one batch, at 349ffea, the host withheld about half of the CPU time in irregular stalls. It is no measurement of speed, but all five runs that reached the checker
had false ends (70,000 to 1.3 million), so an overload of that kind gave wrong answers at that commit.

## On 8 cores

| Workload | Earlier commits | 93596a8 |
| --- | --- | --- |
| Two tiers, 110 edges: no fault, restart or pause of a gateway | 48 of 51. Three paused gateways delivered a start that was in the send buffer before the pause. | 45 of 45. Ends: 134 to 281 ms, 128 to 320 ms and 143 to 332 ms. |
| `reroute`, `drain-gateways`, `region-cut`, `cold` | 17 of 17 (341e191) | 12 of 12. Longest recovery: 3.9, 5.6, 7.6 and 4.0 s. |
| `long-lossy-paths`, side by side | 20 runs of 600 s, no restart (0b95467) | 28 runs of 480 s, no restart. At 5368d33, on 32 cores: 56 runs of 190 s, no restart. |
| `origin-restart`: from the crash to the end | 277 ms (0b95467) | 975 ms. At a36f4a6, on 32 cores: 721 to 723 ms in three runs. |
| A gateway of 99 links with 40,000, 120,000 and 400,000 names (1e02c20) | Cold table: 1.9, 4.5 and 8.6 core-s. RSS: 71, 111 and 217 MiB. The last run had late starts in its storm of 50,000. | |

## On several hosts

| Commit | Run | Hosts | Result |
| --- | --- | --- | --- |
| f219177 | `production` on regional; on tiered; `peak-busiest-gateway` on tiered | 24 | Passed. Ends 1.14x; 1.21x; 1.25x. |
| f219177; fc45997 | All subscriptions with `GOMAXPROCS=4`, on tiered; on regional | 24 | No time 0 in 60 s; in 45 s |
| 349ffea, 93596a8 twice | `upgrade-release`, seeds 7304, 7401 and 7402 | 16 | Passed, without a late start. Disturbed subscribers lost 7, 3 and 33 of about 5 million frames. |
| 93596a8 | `production`, one host partitioned from 7.2 s to 13.3 s | 12 | Passed. UDP probes timed the partition, which was added to the trace as `cut` and `heal` for the check. |
| 93596a8 | `peak-gateway-killed`, a host of 50 relays lost at about 7.5 s | 8 | 229 late starts; those listed are of a publication at 8.19 s. An earlier attempt on 12 hosts was not checked, because the lost host's files were not collected. |

BIRD was measured at b8934b0, and `bench sessions` at b8934b0 and 38aa856. The comparison with moq-relay was not repeated.

## 2fa781b on 32 cores

One run of each.

| Run | Seeds | Result |
| --- | --- | --- |
| `production` on regional, with the first release as the v1 half | 232639, 910901, 910902 | Passed |
| `production` on tiered; on regional; on flat | 7101 and 910903; 910904; 910905 | Passed. Ends 1.76x and 1.71x; 2.12x; 1.76x. Starts 7.2x and 10.1x; 6.6x; 7.1x. |
| `production-uneven` on tiered; `peak-region-cut` on flat | 7102; 7103 | Passed |
| `peak-relays-paused` | 359857 | 35 stale names |
| `production` on dense | 910906 | 36,503 late starts |
| `upgrade` on flat | 7104 | 941,392 late starts |
| `production-1000` on tiered | 446720 | 13,261,170 late starts; the table took 35.6 s |
| `soak`, on 3 cores | The scenario's | 191 `name_reappearance`; the ten listed are an end and a start in one step. |

At aa2d7e6, on 29 cores beside `soak`, `production` passed on regional with the first release as the v1 half (seed 232639), and alone on tiered, regional and flat (910911 to 910913).
