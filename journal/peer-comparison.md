# Peer comparisons and many client sessions

[bench/README.md](../bench/README.md) has the method. All runs are on virtual machines with 32 AMD EPYC cores.
Those called *quiet* had the machine to themselves. The others are single runs beside other jobs, so they show orders of magnitude
and causes. "Median (minimum-maximum)" of three runs gives all three.

## One definition for three systems

The first BIRD harness had its own topology, observer and statistics, which made "converged" mean one thing for BIRD and
another in the lab. Now BIRD plays a lab trace and writes a lab history, and one function reads every history.

| Question | Tried | Chosen |
| --- | --- | --- |
| Which end counts when a name ends, returns and ends again? | The checker's samples give one per end, and none for a showing that began over 5 s after the leave, which is most of BIRD's. | The last change in the phase |
| Emulated links with zero delay? | Rejected without a build: the proxy's 1 ms grid and CPU would be charged to the QUIC systems only. | Direct addresses; `moq --wan` for the emulator |
| CPU above the idle rate? | The idle estimate is noisier than a small burst: -1.1 s for 500 ends on 60 relays. | The whole phase, which charges relaymesh 6 s of heartbeats per burst |
| BIRD's own prefixes | BGP does not send a route back on the session that it came from, so the origin had no sample. | A publisher session, and an observer that is a route reflector client |
| Root for BIRD's network namespace | | A user namespace; checked as `nobody` |

BIRD 2.0.12 on 600 relays and 40,000 names, under competing load: cold table 12.9 s, 5,000 starts 3.9 s, 5,000 ends
36 s with 434,097 reappearances, 24 MiB. The earlier harness on a quiet machine measured 11.7, 2.0 and 19 s with 443,682
and 23 MiB. BIRD saturates all cores, so only runs on a quiet machine can be compared. FRR was dropped: it was slower in
every phase, and did not finish the 5,000 ends in 120 s.

## Configuring moq-relay 0.14.12

24 relays, 1,000 names, bursts of 125, by the protocol between peers:

| Protocol | Cold max | Starts p99 | Ends p99 | Reappearances |
| --- | --- | --- | --- | --- |
| moq-lite-04 | 0.16 s | 24 ms | 2,685 of 3,000 pairs still shown after 6 s, with the relays idle | 0 |
| moq-lite-05, its default; chosen | 0.93 s | 373 ms | 3.6 s | 2,309 |
| moq-lite-06-wip | 1.8 s | 458 ms | 2,520 pairs still shown after 6 s, with the relays busy | 437 |

moq-lite-04 is 15 times faster for starts, so a ratio of start times depends on this choice. It was not chosen because
its ends do not converge: it tells no peer of a reroute, and stale chains keep each other alive. From moq-lite-05 each
announce stream polls every announced broadcast at each wake-up (`run_announce` in moq-net 0.2.13), so the work grows with
the square of the table. To measure the other choice, pass `--moq-argument=--client-version=moq-lite-04`.

Size, with moq-lite-05 and 30 s for a burst:

| Relays, names, burst | Cold max | Starts p99 | Ends | RSS |
| --- | --- | --- | --- | --- |
| 12, 500, 100 | 0.38 s | 0.44 s | 0.34 s | 43 MiB |
| 24, 1,000, 125 | 0.93 s | 0.37 s | 3.6 s | 69 MiB |
| 48, 1,000, 125 | 7.1 s | 1.2 s | 5,110 of 6,000 pairs not converged | 93 MiB |
| 24, 4,000, 500 | 52 s | 7.5 s | 11,500 of 12,000 not converged | 196 MiB |

### On a quiet machine

One run each, at 24 relays, 1,000 names and bursts of 125. Times are in ms.

| Build and settings | Cold max | Starts p99 | Ends p99 | Ends, core-seconds | RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| As `cargo install` builds it | 1,111 | 254 | 3,884 | 91 | 71 |
| Fat LTO, one code generation unit | 1,110 | 254 | 3,862 | 91 | 69 |
| LTO and `jemalloc`, as in all rows below | 1,043 | 251 | 3,314 | 78 | 74 |
| `--cluster-linger=0s` | 1,143 | 238 | 3,366 | 80 | 74 |
| 4 worker threads instead of 1 | 2,091 | 521 | 8,248 | 235 | 77 |
| moq-lite-04 | 135 | 30 | 2,673 of 3,000 pairs still shown after 12 s | 1.7 | 63 |
| moq-lite-04, `--cluster-linger=0s` | 123 | 27 | 2,678 still shown | 1.7 | 63 |
| moq-lite-06-wip, `--cluster-linger=0s` | No link came up in 60 s; only `--client-version` was set | | | | |

`jemalloc` was kept for its 14% on ends, although it adds 5 MiB. LTO gains nothing and was dropped. The guess that the 5 s linger
kept moq-lite-04's ends from converging was wrong.

| Relays, names, burst | Cold max | Starts p99 | Ends p99, within 30 s | RSS, MiB |
| --- | --- | --- | --- | --- |
| 36, 1,000, 125 | 2,346 | 436 | 13,244 | 86 |
| 48, 1,000, 125 | 4,379 | 776 | 5,625 of 6,000 pairs not converged | 97 |
| **24, 2,000, 250; the default** | 5,071 | 1,001 | 19,527 | 119 |
| 36, 2,000, 250 | 11,323 | 2,349 | 8,636 of 9,000 not converged | 140 |
| 24, 4,000, 500 | 49,573 | 7,174 | 11,500 of 12,000 not converged | 205 |

The default is the largest of these, in relays times names, that converges. The sizes that fail were still busy after 30 s, and may converge later.

## Against moq-relay

Quiet; 24 relays, 2,000 names, bursts of 250. The first three columns alternated three times at dd9efb6. The last is one run with 10 s for a burst.
Every relaymesh run passed its check.

| Measure | moq-relay | 50% v1 | All v2 | moq-relay on moq-lite-04 |
| --- | --- | --- | --- | --- |
| Cold p99, ms | 3,594 (3,442-4,262) | 168 (36-180) | 157 (28-168) | 199 |
| Starts p99 | 893 (839-943) | 5.9 (5.6-6.9) | 6.6 (6.2-6.9) | 42 |
| Ends p99 | 15,389 (15,381-18,298) | 6.0 (5.7-6.5) | 6.2 (5.5-6.5) | 5,400 of 6,000 pairs never |
| Cold, core-seconds | 123 (119-139) | 1.29 (1.22-1.39) | 1.21 (1.12-1.32) | 4.4 |
| Starts, core-seconds | 30.9 (29.7-31.7) | 0.84 (0.80-0.93) | 0.82 (0.81-0.91) | 1.5 |
| Ends, core-seconds | 364 (357-425) | 0.90 (0.84-0.94) | 0.89 (0.85-0.92) | 1.2 |
| Idle cores | 0.114 (0.098-0.121) | 0.125 (0.116-0.147) | 0.126 (0.124-0.139) | 0.105 |
| Median RSS, MiB | 120 (120-120) | 23.9 (23.9-23.9) | 23.9 (23.8-23.9) | 102 |
| Reappearances | 3,718 (3,300-4,158) | 0 | 0 | 0 |

relaymesh alone at 0fadb8e, three alternating runs on another machine of the type, all passed:

| v1 | Cold p99 | Starts p99 | Ends p99 | Core-seconds: cold; starts; ends | Idle cores | Median RSS |
| --- | --- | --- | --- | --- | --- | --- |
| 50% | 167 (148-175) | 6.0 (5.9-6.9) | 6.0 (5.7-6.8) | 1.22; 0.85; 0.90 | 0.136 (0.129-0.151) | 24.2 (24.2-24.2) |
| 0% | 163 (32-178) | 6.5 (6.2-6.7) | 5.1 (4.2-5.9) | 1.22; 0.83; 0.90 | 0.132 (0.128-0.139) | 24.2 (24.1-24.2) |

The targets are 2 times better at 50% v1, and 5 times for all v2. Starts, ends and the CPU time of each burst meet them. Two figures miss:

- Memory is 4.96 times lower, and would be about 4% less so against a build without `jemalloc`. The RSS at this size is mostly the
  binary's shared pages, and a process that only links the QUIC libraries has nearly as much ([memory.md](memory.md#the-bound)).
- Idle CPU time is a sixth higher than moq-relay's. relaymesh sends four heartbeats a second on each link, on which its 5 s promise rests.

## Against BIRD

Quiet; p99 in ms; three alternating rounds at each commit. Every relaymesh run passed its check.

| Commit | Measure | BIRD | 50% v1 | All v2 |
| --- | --- | --- | --- | --- |
| f9a911a, one run | Ends; starts; cold | 25,660; 2,003; 9,906 | | |
| dd9efb6 | Ends | 25,162 (25,081-25,851) | 567 (566-583) | 564 (555-642) |
| | Starts | 1,988 (1,794-2,092) | 704 (645-762) | 620 (619-700) |
| | Cold | 10,331 (9,575-11,865) | 5,226 (4,978-5,405) | 4,149 (3,867-4,534) |
| | Ends, core-seconds | 771 (770-786) | 53.7 (51.8-54.0) | 48.0 (46.0-50.9) |
| | Starts, core-seconds | 65.9 (59.9-67.6) | 58.0 (54.8-59.8) | 54.2 (52.1-57.1) |
| | Cold, core-seconds | 339 (316-392) | 204 (195-210) | 162 (152-173) |
| | Idle cores | under 0.002 | 9.6 (9.6-10.0) | 8.8 (8.4-9.2) |
| | Median RSS, MiB | 22.6 (22.3-23.3) | 31.6 (31.5-31.6) | 32.4 (32.3-32.4) |
| | Reappearances | 445,609 (436,385-467,020) | 0 | 0 |
| 0fadb8e | Ends | 23,613 (23,476-23,663) | 518 (505-528) | 487 (481-488) |
| | Starts | 1,787 (1,748-1,867) | 645 (634-667) | 582 (574-588) |
| | Cold | 9,460 (9,135-9,481) | 4,181 (4,097-4,268) | 3,734 (3,564-3,834) |
| | Ends, core-seconds | 728 (723-730) | 51.5 (50.8-52.1) | 45.6 (45.1-45.8) |
| | Starts, core-seconds | 59.2 (57.5-61.4) | 56.5 (55.9-57.6) | 51.6 (51.3-52.6) |
| | Cold, core-seconds | 308 (302-315) | 172 (168-175) | 147 (144-151) |
| | Idle cores | under 0.002 | 10.0 (9.4-10.0) | 8.7 (8.4-8.8) |
| | Median RSS, MiB | 22.4 (22.3-22.7) | 31.9 (31.9-32.0) | 32.6 (32.6-32.7) |
| | Reappearances | 459,694 (443,942-481,547) | 0 | 0 |

Two earlier rounds at 78654a3 had 551 to 601 ms for the ends, 694 to 726 for the starts and 4,711 to 5,476 for the cold table, against BIRD's
26,388 and 23,406, 2,052 and 1,625, and 11,697 and 9,431. All four relaymesh runs failed their check then, with 78 to 2,445 restarts.

The targets for 50% v1 (40, 2 and 2 times) are met at 0fadb8e. Those for all v2 (100, 5 and 5) are missed by a factor of 1.6 to 2.1:

| Phase | Target, ms | Core-seconds that 32 cores have in it | Per relay and name | Measured p99 × 32 cores |
| --- | --- | --- | --- | --- |
| Ends | 236 | 7.6 | 2.5 µs | 15.6 |
| Starts | 357 | 11.4 | 3.8 µs | 18.6 |
| Cold | 1,892 | 61 | 2.5 µs | 119 |

That budget includes the observer, which gets each name in moq-lite-04 over QUIC whatever the peers speak, and the heartbeats. This is why v2
is only 6 to 11% faster than the mix. [storm-cpu.md](storm-cpu.md#what-remains) has the profile, which is flat and nearly half in QUIC. These figures
show where the time goes; they do not prove that no design fits. The idle phase still has the cold table's backup claims: a whole phase of ends averages 7 cores.

## 10,000 sessions

The first run gave a wrong answer: while the viewers connected, all 40,000 live broadcasts ended. The first guess was the
lock around the UDP socket's sends, and removing it changed nothing. Timing the publisher's pings showed answers within
100 ms that then waited up to 1.7 s for the relay's mutex. Every new watcher scanned the table under it, thousands
queued, and a starving `sync.Mutex` hands over through the scheduler, one waiter at a time. The publisher timed out.

Latencies are p99 in ms. Each row is one run; "scan" means that a watcher copies the matches of an earlier one of its prefix.

| Variant | Viewers served | Frames | One end | 5,000 ends | End at 2,425 viewers | UDP drops |
| --- | --- | --- | --- | --- | --- | --- |
| At first | live broadcasts end | | | | | 23,000 |
| A: concurrent sends on one socket, no yield in its reader | live broadcasts end | | | | | 30,000 |
| A, watchers queue at a second mutex | 13.5 s | 177 | 212 | 670 | 254 | 126,000 |
| A, second mutex, scan | 7.7 s | 211 | 236 | 1,003 | 557 | 108,000 |
| A, second mutex, scan, a socket per core | 6.9 s | 209 | 1,047 | 1,198 | 598 | 0 |
| Second mutex, scan, a socket per core | 7.5 s | 257 | 482 | 980 | 706 | 0 |
| Batches, a socket per core | 11.7 s | 163 | 48 | 222 | 26 | 75 |
| **Batches, scan, a socket per core** | 2.8 s | 82 | 16 | 499 | 32 | 0 |

- The second mutex protected the tick but kept the handover cost, about 100 µs per watcher. In batches, one goroutine runs
  the watchers' work for 0.5 ms at a time. The same change stopped a short output from occupying a 72 KiB buffer.
- quic-go's one reader per socket used 0.7 cores and fell behind. The sockets share the port, and the kernel selects one
  by connection ID: with the default hash of addresses, a client that changes its address would get a stateless reset.
  With them, A gains nothing and was dropped.
- What remains is 70 to 90 µs of CPU per viewer and frame, in a flat profile: over 75% in quic-go and the kernel, 13% in
  forwarding and its stream writes. A viewer costs 95 KiB of RSS, of which about 50 are live heap, mostly QUIC and TLS state.
- The tail is the relay's garbage collection: 120 ms of marking every 4 s, at 460 MB of live heap. One of them fell into
  the storm of the last row.

One quiet run at each later commit, with p99 in ms:

| Commit | Viewers served | Frames | One end | 5,000 ends | End at 2,425 viewers | CPU per viewer and frame | RSS per viewer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 337259f | 4.0 s | 94 | 53 | 177 | 34 | 77 µs | 100 KiB |
| 0fadb8e | 3.5 s | 72 | 48 | 130 | 25 | 76 µs | 103 KiB |
