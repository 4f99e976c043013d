# Independent audits

The lab's checker and the simulation share their authors' reading of the promises. The audits used trace generators and
checkers written from the public formats, without reading `internal/lab/check` or `internal/sim` first. They are
model-written and are not in the repository. The third and fourth audits extended the tools of the second; the fifth and sixth have new ones.

## Sixth audit: commits a5583e0 to a22a2c7

### Workload

200 runs of 20 to 75 s on one machine, with 2 to 32 relays and up to 44,000 names, on two to six cores. There was no run on several machines or with
external relays. The graphs were hypercubes, ladders, barbells, wheels, spines with leaves without transit, chains of triangles, theta graphs,
three-hub stars, and lines and rings with paths near 1 s, with v1, v2 and the release mixed. The faults were kills, drains, crash loops, pauses, cuts,
one-way cuts, loss, narrow links, storms, silent departures, standbys, and half of a mesh at once. For overload all relays shared one core.

A client of the Go package watched each relay and logged frames, in some runs others failed over between relays, and routes and link protocols were polled. That gave
53 million starts and ends, 5.7 million frames and 271,000 chains. The checker detected each of 11 corruptions of a passing run.

### Findings

| Finding | State at a22a2c7 |
| --- | --- |
| One silent publisher made the Go client end all live broadcasts of its origin: 122 false ends in a mesh of 16 with no other fault. The reported lease was the minimum over the origin. | Fixed in 7e5a1e6 |
| A congested peer link queued groups below 1,500 bytes without limit: 7 MiB/s, and no recovery afterwards. | Fixed in e6b0c0a: level at 109 MiB, 135 MiB during the recovery |
| With 31 relays on one core, ends reach subscribers late, mostly at a relay that resumes. The worst run, at 236599d, had 2,254 stale names, by up to 5.2 s, and 9,427 false ends. | **Remains** in 3 of 5 runs: up to 1,172 stale names, by up to 1.4 s, and no false end |
| 100 sessions that open all their streams at once exceed `max-memory-mib` 256 (308 to 317 MiB, 3 of 3 runs). Over WebTransport another tenant's broadcast ends instead (3 of 3). The sequential test in `test/sessions` is less strict and hides this. | **Not fixed**; last measured at ce8facf |
| A restarted relay needed 4 round trips for its first name, and the release 2. At 250 ms one way and 5% loss, 3 of 72 starts were late. | Improved in 6171747: 4 runs of that case passed. **Remains** at 450 ms per link without loss: 14 starts after up to 5.1 s, where the release has 5 after up to 3.2 s |
| False ends when the only detour is long and passes relays of the release: 8 to 18 in a run, at first also at a new relay | **Remains**: 9 in 2 of 2 runs, at a relay of the release |
| A Go client that fails over lacks a name for up to 4.7 s, when the newest of three publishers has left and the second is silent. | **Remains** |

The fixed set of 17 cases ran at 5b8bbd9 and, with two cases replaced, at a22a2c7, where 15 passed. The two others show the third and fifth findings.
No run had a bad chain, a wrong encoding, starts and ends that do not alternate, or mixed or repeated frames. Overload delayed starts by up to 8 s, which is allowed.
A review of the peer QUIC found only the second finding. Its key update was read and not run.

Not explained: runs that a 600-relay mesh on the same cores starved, clients included, had stale names and false ends, and three of them reappearances (221 at the lab's
observers, in a run that was invalid). Those that were repeated without that load had none. Also, 7,502 times a name started just after its last publisher had left and an earlier
publication had ended. The manual allows that, but `formats.md` read by name does not.

## Fifth audit: commit bc5500f

### Workload

107 runs of 16 to 45 s, each once: 95 with up to 40 relays and 4,000 names on four cores, and 12 with 200 relays and 8,000 names on
four hosts of 8 cores. They had 99 kills, 486 drains, 184 pauses, 277 cuts, 545 one-way cuts, loss, storms, silent departures, and names with
up to three publishers. In 35 the v1 relays were the build `baseline`. None had busy processes. A client of the Go package watched publication
IDs at every relay, others failed over between relays, and both logged each frame. 44 of the runs repeat a first pass at b53d473.

| Aimed at | b53d473 | bc5500f |
| --- | --- | --- |
| A standby behind a drain, with `baseline` | 107 late starts in 2 runs, up to 4.09 s | 0 in those and 7 more |
| A slow proof of the second of three publishers | 42 excess restarts in 2 runs | 0 in those; see the misses for new seeds |
| A one-way cut, a drain, the heal | Stale on 6 of 12 lines, up to 5.11 s | 0 of 48; the longest end took 4.82 s |
| New: `Watch` fails over after its relay ended a silent publisher as lost | 23 reappearances in 1 run | 0 in 6 runs. The first fix had 6 when the next relay paused. |

### Results

| Promise or measure, of 30 million starts and 10 million ends at the lab's observers | Result |
| --- | --- |
| 1: stale after a departure, or while unreachable; reappearance of a publication at a relay | 0; 0 |
| 1, under conditions: overdue ends after a pause; a name reappears with another publication | 8,838, up to 0.63 s; 399, up to 1.8 s after the departure |
| 1: shown with no working path in the last 5 s, near a one-way cut or a drain; on rejoining a side that had one | 27,148; 2,969. `lab check` accepts all of them. |
| 2: late with no silent failure; near one; takeovers later than 3 s | 0; 2, after 3.04 s; 2,644, up to 5.27 s |
| 3: more restarts than changes | **36 of 2.7 million, in 5 runs**, all on paths of 920 ms with loss |
| Goal: restarts while a route existed | 1,252 in 1 run of 200 relays, where three gateways paused in succession |
| 4: bad chains; v2 links at v1 relays, polled | 0 of 6.0 million; 0 of 240,935 |
| Starts and ends that do not alternate; frames corrupt, mixed, out of order, repeated, or 0.6 s after an end | 0; 0 of 5.7 million |

`lab check` failed 6 runs, with the same counts: the 36 restarts and the 2 late starts. It does not see the Go clients.

### Misses

| Finding | Condition |
| --- | --- |
| **On a long path with loss, a name restarts with no fault**, probably because its lease expires: 18 of the 36 restarts, in one run. The next table has the rates. | **None at this commit, and not fixed.** The path is below 1 s and no link exceeds 10% loss. |
| The newest of three publishers stays for 0.1 to 2 s, and the oldest is shown before the second: 8 restarts in 3 runs | Stated with promise 3, since this round |
| The same after a long stay: 10 restarts in 1 run. Those that were read were at a relay of `baseline`. | That build lacks the fix |
| After a reconnection, `Watch` hid a live standby for 5.8 and 6.5 s. A takeover had ended it just before. | The hold of 8 s, in [the client manual](../docs/clients.md#go-package) |
| `Watch` started a silent publisher's broadcast again 4 times, up to 3.6 s after the departure. Its relay had failed; that `Watch` itself made those ends is inferred from the timing. Once it was stale for 5.06 s. | The client's own relay fails |
| 7 gaps in frames and 3 pauses of 5.0 to 6.2 s, all in runs with `baseline`. Each one that was read was at a takeover, or before an end. 64 more gaps preceded an end after a silent failure. | That build serves only the shown publication; the broadcast ends meanwhile |

Further runs compared builds side by side. Each had ten lines of four relays, with 920 ms and up to 61 ms of jitter, for 100 s without a fault.

| Loss per link; runs of each build | Restarts at b53d473 | At bc5500f | Starts after 3.0 to 3.6 s, at each |
| --- | --- | --- | --- |
| 10%; 40 | 7 | **27** | 5; 4 |
| 5%; 8 | 1 | 4 | 0; 1 |
| 2%; 24 | 1 | 1 | 0; 1 |

The miss is older than this round, which made it more frequent. In 32 of the runs at 10%, b53d473 had 6 restarts, bc5500f 20, and bc5500f
without the cap of proofs at the last acknowledgement 11. The cap is thus a likely cause, perhaps not the only one. It stays, since it fixes the healed one-way cut and promise 1 wins.

### The checker can fail

| Input | Reported |
| --- | --- |
| Real relays without the rule `proof`; without `lease` | 1,131 reappearances and 6,120 stale names; 270 stale names |
| Without `publisher-timeout`; `grace`; `hop-limit` | 135,687 late starts; 699 restarts while a route existed; 226 bad chains |
| Without `loop-check`, on 14 relays | No bad chain, so the check for loops was not shown to fail |
| A passing record, edited: a double start, a false end, a restart, a v2 link at a v1 relay; a duplicated, swapped, corrupt, mixed or late frame; a dropped group; a stall | Each one |

The checker was corrected during the first pass, and not after it. It counts any fault in a connected mesh as a route change, and as
grounds for the conditions on silent failures and one-way cuts, so it is weak while faults are dense. `lab check` knows neither condition.

### Changed tests and code

From b53d473 to 31ee49f no earlier test, scenario or limit of `lab check` was changed or removed; one test helper gained an option. Each new regression test fails
without its fix. Of 14 parts of the fixes, undone one at a time, five failed no test at bc5500f. 31ee49f, which changes only tests and the journal, covers
four; `watchLease` in `showRecord` has no test. No mistake was found in the code of bc5500f. Builds between `baseline` and it omit empty
distance details, so they count as ignoring drains until they send some; that mix was not run.

## Fourth audit: commit 05c7ba5

### Workload

74 runs, 18 of them on four hosts: the earlier profiles with new seeds, the traces that had failed, 16 small traces, and the
profiles below. They had 105 kills, 477 drains, 248 pauses and 1,335 cuts. In 5 runs the v1 relays were the build `baseline`,
and in 5 the build 0aa721c. Each trace ran once.

| New profile | Faults |
| --- | --- |
| Flap | Links, regions and relays go silent for 0.5 to 1.3 s, up to five times in succession, also in storms and drains |
| Takeover | 16 more names with two or three publishers, which come and go within 1.5 s of a cut, a pause or a drain |
| Silent | Nine in ten single departures are silent, and origins fail with their neighbours. Mostly under `--cpu-load`. |
| Slow | Links between regions have 60 to 360 ms |

The checker now also times takeovers, and tests the promises of [the client manual](../docs/clients.md#frames) that were new:
no frame 0.5 s after an end, none of a live publication after the next start, no pause for a takeover upstream, and 9.8 s for `Watch`.

A first pass had 70 runs at f1045cc and 97ed796, three of them with relays of 0aa721c. `lab check` failed 6: five for late starts
and one for a takeover in flight. It found that **repeated cuts postponed a takeover for 11.2 s** beside a working path, in 3 of
3 runs and at 0aa721c too. No checker had noticed, since the older publication stayed shown. 869c0b8 fixed it: that trace's
longest takeover was 3.75 s at 05c7ba5. The pass also had frame pauses of 0.70 and 0.76 s among 3,000 tracks.

### Results

Counts are per name and relay, of 123 million starts and 50 million ends. `lab check` failed 9 runs: 8 for late starts, one
of which also had a reappearance of a name, and 1 for stale names.

| Promise or measure | Result |
| --- | --- |
| 1: stale after a departure | 0. The longest end at a relay that was not paused took 4.79 s, under CPU load. |
| 1: stale while unreachable | **183 in 1 run, after 5.03 s** |
| 1: reappearance of a publication | 0 |
| 1, under conditions: reappearance of a name | 251, up to 1.6 s after the departure |
| 1, under conditions: overdue ends after a pause | 87,250, up to 0.72 s; twice a start preceded them, by up to 14 ms |
| 1, under conditions: one-way cut; silent leave | 12,828; 5,694 |
| 1: shown by a relay that rejoined a side that lost the publisher less than 5 s ago | 8,039 |
| 1, under conditions: stale in `Watch` while the client's own relay failed | 1, after 5.35 s |
| 2: late, with no silent failure and no CPU load | **9 in 2 runs, up to 3.45 s**, both with the build `baseline` |
| 2: late, with no silent failure, under CPU load | 7,207 in 2 runs, up to 4.70 s |
| 2: late, near a silent failure | 8,515 in 5 runs, up to 4.27 s |
| 2, under conditions: takeovers later than 3 s | 508 in 11 runs, up to 6.22 s |
| 3: more restarts than changes | 0 of 9.2 million |
| Goal: restarts while a route existed | 17,281 in 4 runs, all but 138 under CPU load |
| 4: bad chains; v2 links at v1 relays, polled | 0 of 3.9 million; 0 of 39,472 |
| Starts and ends that do not alternate | 0 |
| Frames corrupt, mixed, out of order, or repeated without a restart | 0 of 3.6 million |
| Frames 0.5 s after an end, or of a live publication after the next start | 0, of 16,657 that followed an end |
| Gaps in frames with no end nearby; frames from before the newest group | 27; 147. All were in 2 runs with the build `baseline`. |
| The lab's subscribers, in 4 runs with 18,000 subscriptions | 2.8 million frames, none repeated. All 9,870 lost ones were at a restart or an exit of the subscriber's relay. |

15 of the 16 small traces had no restart and no lost or repeated frame. In the other, nine cuts of the only path, which had
460 ms, restarted names and lost frames at that restart.

### Misses

The first two are wrong answers: no documented condition covered them. None was fixed in 05c7ba5. That commit had
[a rule for unresponsive links](unresponsive-links.md), which was then removed; [the repetition](#repeated-at-commit-22dd802) has the figures without it.

| Finding | Condition |
| --- | --- |
| **A one-way cut of the only path, then a drain of its sender, then the heal.** The receiver ends the names more than 5 s after the cut. The sender still hears it and writes fresh proofs, which arrive at the heal, when a draining relay is no path. The publisher is live. The run that found it had 0aa721c on that link. On a line of three relays of 05c7ba5, 3 of 11 runs failed, after 5.08 to 5.19 s: cut at 4.12 s, drain at 5.12 s, heal at 5.14 s. | None at the time; now stated |
| **A standby starts late during drains, in a mix with the build `baseline`:** 7 relays after 3.45 s, and 2 of 200 after 3.08 s. The first trace passed twice with 05c7ba5 alone and twice with `baseline` alone. The second audit saw 3.06 s. The cause was not traced. | None at the time |
| **Gateways drain in a storm**, at 296 relays. With no busy process the longest start took 1.94 s, and with 8 per host 2.90 s. With 16, 7,176 starts took up to 4.70 s, 5,444 names restarted while a route existed, and frames paused for up to 1.3 s. The first pass had 8,067, 4.75 s and 7,295. | CPU time |
| In that run one name reappeared for 0.2 s: a takeover fired 0.52 s after both publishers had left. `lab check` reports it. | Promise 1 is per publication |
| Origins fail with their neighbours, under CPU load. At 200 relays with 16 busy processes per host, 8,087 starts took up to 4.27 s and 11,699 names restarted while a route existed. With 8, 5 starts took up to 3.31 s. At 40 relays, 2 took up to 3.47 s. | CPU time; detection of a failure |
| Three gateways pause 49 ms after a storm begins, at 296 relays: 36 starts at one relay took up to 3.08 s. The first pass had 10,296, up to 3.68 s. | Detection of a failure |
| 200 relays, dense faults: 416 starts at two relays took up to 3.10 s. | Detection of a failure |
| Takeovers took up to 6.22 s under CPU load, 4.42 s with the build `baseline`, and otherwise 3.75 s. | The 3 s hold for the name |
| With the build `baseline`, a takeover paused frames for up to 3.1 s. When a standby returned, subscribers got groups of up to 6.4 s ago and then a gap. The origin was that build in each case that was read. | That build serves only the shown publication, and states no newest group |
| Frames paused for up to 0.98 s with no fault, in the profile with slow links. They have up to 2% loss, so these were probably retransmissions. A drain onto a route 880 ms slower paused them for 0.90 s. | No promise; the difference between the routes' delays |

### The checker can fail

| Input | Reported |
| --- | --- |
| 24 real relays without the rule `proof` | 425 reappearances, 564 stale after a departure, 4,736 stale while unreachable |
| Without `lease` | 40 stale after a departure, 68 stale while unreachable |
| Without `publisher-timeout` | 20,682 missing, 34 late takeovers |
| Without `grace` | 1,893 restarts while a route existed |
| The same trace with every rule | None of these |
| A passing record, edited: a double start, a false end, hidden takeovers; a dropped or old group; a duplicated, swapped or corrupt frame; a stall; a frame after the next start, or long after the end | Each one |
| Edited: four restarts after three faults and a `publish`; eight | Nothing, since each event counts as a change; excess restarts |

The checker was corrected three times, and all 74 runs were judged again. It had not allowed for frames that trail an end and are
repeated after the restart, for a group that is overtaken just before an end at a client that had failed over, or for frames after the run's end.
Two more of its reports of a start before an overdue end were read, and concern no overdue end. The checks of promise 4 were not shown to fail.

### Changed tests

Every change to an existing test or to the lab from 0aa721c to 44724d9 was read. No scenario, seed or limit of `lab check` changed.

| Change | Verdict |
| --- | --- |
| `sim`: other schedules measure `grace` and `link-timeout` | As strict. At 05c7ba5 the old ones had no restart with or without the rule, since routes left an unresponsive link first. The others gave 0 against 8, and 0 against 32, with the same factor required. 22dd802 restored the old ones. |
| `test/mesh` and `test/mutation` pass `--relay-nice 0` | The same limits, workloads and assertions, under easier conditions: the relays get more of a busy machine. No test runs them at the default of 10; one uses 1. |
| `TestPublicationsNeverMix` has an edge relay that names no publication | As strict. Only such a relay can be served the wrong one, and new tests cover the others. |
| `TestDisplacedTrackServesNoClientAndExpires` expects the reset at once, and idleness after 1 s | Stricter; they were 0.5 s and 15 s |
| `TestTakeoverThatARelayNeverSeesLosesNoFrame` keeps the hidden route | The same assertion. The scripted router follows the real one. |
| `TestFullMeshOfMutualDialsConverges` sends no traffic; `TestPingIgnoresPacketsThatWaitedSinceBeforeTheCall` includes a recent round trip; a closed tab must end within 5 s | Stricter. These undo the three weakenings that the third audit found. |
| `TestRemovedBottleneckCostsOneRoundTrip` runs at 13 phases | Stricter |
| `TestV1BinaryRunsOnlyV1Relays` lists the children in a run of their own | The same assertions |
| The history's writer is tested without concurrency | It has no lock now, and its callers write from one goroutine at a time. |
| `LoadCredentials` need not hint at `cert ca`; the status page shows a normalized name | They follow intended changes. `LoadAuthority` must give the hint. |
| The lab's files were split and renamed | No change of behavior |

### Code

A reading of the relay's, the client's and the lab's changes from 0aa721c to 05c7ba5 found no wrong answer and no leak. The
changes to `bench/` and the split of the congestion controller's file were not read. Since 3de4eab the real router returns no hidden route that is in its grace period or beyond its
lease, but the forwarder's tests still script both.

### Repeated at commit 22dd802

This commit removes the rule for unresponsive links. 82 runs, 18 of them on four hosts, used the same tools and hosts: 69 of the
traces above and 13 new seeds, each once. They had 128 kills, 506 drains, 281 pauses and 1,434 cuts. In 7 runs the v1 relays were
the build `baseline`, and in none 0aa721c. `lab check` failed 9: 7 for late starts, 1 for a stale name, and 1 for both.

| Promise or measure, of 131 million starts and 54 million ends | Result |
| --- | --- |
| 1: stale after a departure | **2 in 1 run, after 5.03 and 5.30 s.** In the other runs the longest end at a relay that was not paused took 4.88 s. |
| 1: stale while unreachable | 1, at a relay that resumed beside a path that had returned after a silent leave. It ended 4.2 s after the departure. |
| 1: reappearance of a publication | 0 |
| 1, under conditions: reappearance of a name | 298, up to 1.9 s after the departure. The 2 that no rule classified were read: a restarted relay showed the name's other publication. |
| 1, under conditions: overdue ends after a pause | 90,692, up to 0.73 s; in 5 runs the checker reported a start before them |
| 1, under conditions: one-way cut; silent leave; `Watch` while its own relay failed | 8,276; 6,543; 1 |
| 1: shown by a relay that rejoined a side that lost the publisher less than 5 s ago | 30,724 |
| 2: late, with no silent failure and no CPU load | **11 in 2 runs with the build `baseline`, up to 3.58 s**; 2,101 in 1 run without it, up to 3.36 s |
| 2: late, with no silent failure, under CPU load | 19,615 in 3 runs, up to 7.86 s |
| 2: late, near a silent failure; with no single path for 3 s | 16,875 in 6 runs, up to 4.87 s; 2 |
| 2, under conditions: takeovers later than 3 s | 913 in 14 runs, up to 5.69 s |
| 3: more restarts than changes | 2 of 10.1 million, under CPU load |
| Goal: restarts while a route existed | 99,736 in 8 runs: 87,053 under CPU load, 10,386 with the build `baseline`, and 2,297 others |
| 4: bad chains; v2 links at v1 relays, polled | 0 of 4.1 million; 0 of 41,126 |
| Starts and ends that do not alternate | 0 |
| Frames corrupt, mixed, out of order, or repeated without a restart | 0 of 3.9 million |
| Frames 0.5 s after an end, or of a live publication after the next start | 0, of 17,281 that followed an end |
| Gaps in frames with no end within 3 s; frames from before the newest group | 30; 215, up to 14 s old. All were in runs with the build `baseline`, except one gap whose broadcast ended 3.04 s later. |

The 16 small traces had no restart and no lost or repeated frame.

**One wrong answer remains: a standby starts late during drains, in a mix with the build `baseline`.** No documented condition
covered it at this commit. Both traces failed again: 7 relays after 3.58 s, and 4 starts at 200 relays after 3.08 s. In the first,
no relay of that build drained. The three that did were the current build, and one of them was on the fastest path to the seven,
five of which were `baseline`. They started the standby 2.6 s after that drain began, and 1.9 s after a neighbour on another path.
The routes are inferred from the links' delays, and the cause was not traced. A new trace had a like start after 4.23 s, near a silent cut.

The other misses follow, with the same trace's single run at 05c7ba5. CPU time was not measured: where no busy process ran, that
condition is inferred from the 9 relays per core.

| Trace | 22dd802 | 05c7ba5 | Condition |
| --- | --- | --- | --- |
| 296 relays, kills and then a storm | One gateway delivered nothing for 1.1 s, and its host's other relays for at most 0.4 s. 2 names ended late, and 89 started after up to 3.76 s. | Passed | Probably CPU time, for the delivery of an end by lease; not traced |
| 296 relays, three gateways pause 49 ms after a storm begins | 16,616 late starts, up to 4.87 s; 1,327 restarts | 36, up to 3.08 s | Detection of a failure |
| 296 relays, a gateway resumes after a storm | 2,101 late starts at that gateway, up to 3.36 s | A new seed | Probably CPU time |
| 296 relays, gateways drain in a storm, 16 busy processes per host | 19,602 late starts, up to 7.86 s; 79,663 restarts | 7,176, up to 4.70 s; 5,444 | CPU time |
| The same with 8; with none | 1 late start, after 3.37 s; none | None; none | CPU time |
| 200 relays, origins fail with their neighbours, 16 busy processes | 24 late starts, up to 4.74 s; 2,488 restarts. At one relay, 2 names restarted twice for one cut of a region; `lab check` accepts that. | 8,087, up to 4.27 s; 11,699 | CPU time; detection of a failure |
| The same with 8 | 142 late starts, up to 3.20 s; 4,902 restarts | 5, up to 3.31 s | The same |
| 200 relays, a gateway pauses for 6.5 s, 50 ms after a publication began | Its start arrived at the resume, 5.6 s after the departure, and its end 77 ms later. `lab check` reports it. | Passed | A start that was due earlier can precede the overdue ends |
| 40 relays, slow links and repeated cuts | 9 late starts, up to 3.91 s; 941 restarts | None; none | Detection of a failure |
| The trace whose takeover once took 11.2 s | 3.93 s | 3.75 s | The 3 s hold for the name |

The new condition on a one-way cut that heals after a later fault is right in its bound. In 16 further runs on a line of three
relays, the later fault was a drain, a kill of the origin or a cut of its link. The end came up to 5.17 s after the one-way cut,
and at most 4.17 s after the later fault. `lab check` does not know the condition, and failed 2 of the 8 with a drain. At this commit
the condition says "such a cut", which reads as one that begins during the 5 s; in the finding the cut is the first fault.

The changes from 05c7ba5 were read, and have no mistake and no weakened test. `internal/link` and the mutation test's schedules are
those of 0aa721c again. Three tests went with the rule, and a new one covers the tolerance for drift, which stays.
`TestReroutesDoNotPostponeATakeover` moved unchanged; whether it still fails without its fix was not checked.

## Third audit: commit 0aa721c

### Workload

62 runs of 44 s, 17 of them on four hosts: the [second audit's profiles](#second-audit-hundreds-of-relays-storms-and-overload)
with new seeds, every trace that had failed, and a new profile. They had 127 kills, 566 drains, 166 pauses and 379 cuts.
The hosts were not the second audit's, so compare commits only within one section.

The new profile has 18,000 subscriptions on 40 relays, or 32,000 on 120, with bursts of 600 during reroutes and drains. In its
9 runs the busiest relay had 2,506 to 5,558 tracks. No counter shows whether admission or the media window acted.

### Results

Counts are per name and relay, of 146 million starts and 57 million ends. `lab check` failed 7 runs, all for late starts.

| Promise or measure | Result |
| --- | --- |
| 1: stale after a departure, or while unreachable | 0; 0. The longest end took 4.999 s. |
| 1: reappearance of a publication | 0 |
| 1, under conditions: reappearance of a name | 142, up to 1.9 s after the departure |
| 1, under conditions: overdue ends after a pause | 73,399, up to 0.80 s; one start preceded them by 18 ms |
| 1, under conditions: one-way cut; silent leave | 7,121; 5,144 |
| 1: shown by a relay that rejoined a side that lost the publisher less than 5 s ago | 9,546 |
| 1: stale in `Watch` while the client's own relay failed | 1, after 5.37 s |
| 2: late, with no silent failure | 1,346 in 1 run, up to 3.98 s |
| 2: late, near a silent failure | 325,023 in 6 runs, up to 5.77 s |
| 3: more restarts than changes | 0 of 8.6 million |
| Goal: restarts while a route existed | 63,507 in 6 runs |
| 4: bad chains; v2 links at v1 relays, polled | 0 of 4.1 million; 0 of 39,790 |
| Starts and ends that do not alternate | 0 |
| Frames corrupt, mixed, out of order, or repeated without a restart | 0 of 2.8 million |
| Gaps in frames: with no end nearby; in the last second of a run | 0; 1 |
| The lab's subscribers in the new profile | 6.4 million frames, none repeated. All 12,201 lost ones were at a restart or an exit of the subscriber's relay. |

The nine small traces had no restart and no lost or repeated frame. The second audit's three traces with wrong frames or a
start before overdue ends were clean. Its trace with the build `baseline` passed, with a start after 2.98 s and 15 restarts while a route existed.

### Misses

None was fixed in 0aa721c.

| Finding | Condition | Outcome in the fourth audit |
| --- | --- | --- |
| **Three gateways pause 49 ms after a storm begins**, at 296 relays. Every run fails (next table). Hosts were 76 to 98% busy in the one run that measured it. Probably the relays count as short of CPU time, which doubles the link timeout, and 25,000 routes cannot move in the rest of the lease. | CPU time. One run also exceeded the 5.75 s that the condition on detection allows. | Smaller, and still fails: 36 late starts, up to 3.08 s, and no restart |
| **Gateways drain in a storm.** With no busy process the longest start took 1.95 s. With 8 per host 1,125 names restarted while a route existed. With 16, 1,346 starts took up to 3.98 s. Frames paused for up to 1.1 s with both. | CPU time | Not fixed. With 8 no name restarted; with 16, 7,176 starts took up to 4.70 s. |
| 200 relays, dense faults: 25 starts at one relay took up to 3.33 s, after a gateway paused. | Detection of a failure | The trace passed. Another seed had 416 starts of up to 3.10 s. |
| **A takeover reached the older publication's origin, but not the subscriber's relay.** That relay showed the older one, and had no frame for 5.66 s. An origin serves only the publication that it shows. | None at the time | Fixed: peers name the publication. It did not recur. |
| A drain among relays with up to 3,231 tracks paused frames for up to 0.86 s, in 1 of 4 runs. Writes probably wait behind the new subscriptions in the executor. | None at the time | The trace had no pause above 0.45 s, and another had 0.50 s. The manual now assumes the CPU time. |
| With the build `baseline` as v1, drains paused one subscriber for 3.05 s. Not analysed. | None at the time | It recurs, with 2.91 s. It is a takeover behind that build, which is now documented. |
| After a cut of 4 s, 49 frames of up to 4.3 s ago followed a new start. None was repeated. They began within a group, so they were probably the old subscription's backlog. | Not established | Fixed: the next start ends a teardown. It did not recur. |
| A client failed over to a relay behind a paused peer, and got 8 frames again across a restart. | A relay that lags unawares | Unchanged, and documented |

| The paused gateways | Late starts | Longest, s | Restarts while a route existed |
| --- | --- | --- | --- |
| 0aa721c | 83,087; 117,316; 54,119; 5,042; 65,434 | 5.77; 5.11; 4.93; 4.79; 5.25 | 2,158; 36,556; 1,394; 0; 22,259 |
| 0aa721c with `overloadBacklogCount` of 1,024 | 137,840 | 5.81 | 4,629 |
| f8d4545 | 20,336; 80,682; 31,193 | 4.32; 5.89; 4.64 | 0; 57,505; 1,260 |
| 1832619 | 89,812 | 4.92 | 109,215 |

The ranges overlap, so these runs show no difference between the commits.

### The checker can fail

| Input | Reported |
| --- | --- |
| 24 real relays without the rule `proof` | 446 reappearances, 670 stale after a departure, 2,902 stale while unreachable |
| Without `publisher-timeout` | 21,534 missing |
| Without `grace` | 4,666 restarts while a route existed |
| The same trace with every rule | None of these |
| A passing record, edited: a double start, flapping, a false end; a dropped or old group; a duplicated, swapped or corrupt frame; a stall | Each one |

The checks of promise 4 were not shown to fail. The checker does not cover the eviction of slow subscribers, tokens or limits.

### Changed tests

Every change to an existing test or to the lab from 1832619 to 0aa721c was read. No scenario, seed or limit of `lab check` changed.

| Change | Verdict |
| --- | --- |
| Time 0 waits for each preloaded subscriber's first frame | Stricter for faults, which now meet every subscriber. Weaker for stalls, which count from time 0: a slow first frame is no longer one. |
| The lab limits its rate of subscriptions, and collects less often | An easier load above 5,000 subscriptions per host, also after a restart |
| `TestFullMeshOfMutualDialsConverges` sends traffic while it waits | Weaker. An idle link whose handshake was slow can keep a route one hop too long. |
| `TestPingIgnoresPacketsThatWaitedSinceBeforeTheCall` avoids a recent retransmission | Weaker. `Ping` promises 200 ms less, which equals the margin of promise 1. |
| A closed WebTransport tab need not be a clean end; a reloaded page must be | Weaker for the tab: any end within 60 s passes. The reload is new. |
| `TestLinkThatResumesIsNotReplaced` waits for the suspension | It no longer orders the suspension before the end, which is not its subject. |
| `TestDrainMovesSubscriptionsBeforeClosing` adds the long route last | Stricter: it now checks the last two groups too. |
| `ghost.jsonl` has links of 300 ms, not 150 | The mutant fails more reliably, and the real build must still pass. |
| `backup_test.go` names the scope by its queue | The same value |

### Code

A reading of f8d4545..0aa721c found no leak, duplication or dead code. A session's own groups share the 64 pending headers
with its subscriptions, so they also wait while admission holds 64 of those.

`coalesceStreamCredit` matches the pinned library. The callback runs only under the map's mutex and only for an accepted
stream, so replacing it before the first is no race. The maps are rebuilt only when 0-RTT is rejected, which peers do not use.
Each frame carries the absolute limit, so the peer's credit lags by at most 255 of 131,072 streams.

## Second audit: hundreds of relays, storms and overload

### Workload

A run is 44 s of `relaymesh lab run` on virtual hosts of 8 cores: 120 to 296 relays with 10,000 to 20,000 names over four
hosts, or 40 relays with 2,000 to 10,000 names on one. Regions are rings with chords, each with a two-relay tail that has
only one path. Links between regions have 15 to 90 ms and up to 2% loss. A storm ends a quarter of the names and starts as
many. About 30 events a second add silent departures, second publishers and republished names.

| Profile | Faults |
| --- | --- |
| Drain | Overlapping drains of neighbours, 5% of the relays at once, the only path, one relay twice, drains in a storm; restarts after 1 ms to 7 s. Also with the build `baseline` as the v1 relays. |
| Mixed | A drain during a cut or pause, a drain of a paused relay, kills and pauses in a storm, a region cut off, successive and one-way cuts |
| Dense; sparse | All of these and `impair`, one episode in 1.5 s; one in 12 s |
| Reroute | Successive pauses, cuts and kills |
| Loss; cap | 3 to 10% loss, or 10 to 50 Mbit/s, between regions; `impair` to 40% or 3 Mbit/s |
| Overload | Drain or mixed with `--cpu-load` 8 or 16 on each host |

Beside the lab's clients, 16 to 24 publishers and 32 to 40 subscribers used the package `client`. They recorded publication
IDs and verified every byte of 10 frames a second, through takeovers and through failures of the subscriber's own relay.

| Commit | Runs (on four hosts) | Failed `lab check` |
| --- | --- | --- |
| 6bff89f, 65a7676, 2a877fa | 41 (13) | 5 |
| 0fadb8e | 45 (13) | 4 |
| 1832619 | 35 (11) | 3 |

One host was lost during the runs at 0fadb8e. The runs that it interrupted are not counted, and were started again. At
1832619 two workloads were not repeated: caps on one host, and the overload trace with 8 busy processes.

### Results

Counts are per name and relay. A rule assigned cases to the documented conditions, and the worst of each kind was read.

| Promise or measure | 0fadb8e | 1832619 |
| --- | --- | --- |
| Kills; drains; pauses; cuts | 75; 456; 97; 251 | 64; 360; 91; 199 |
| Starts; ends received, in millions | 99.4; 40.8 | 74.8; 31.0 |
| 1: stale after a departure | 1 in 1 run, up to 5.17 s | 1 in 1 run, up to 5.04 s |
| 1: stale while unreachable | 0 | 0 |
| 1: reappearance, by name or by ID | 0 | 1 |
| 1: a start before an overdue end after a pause | 0 | 1 |
| 1, under conditions: overdue ends within 1 s after a pause | 46,849 in 19 runs, up to 0.78 s | 45,235 in 17 runs, up to 0.78 s |
| 1, under conditions: one-way cut; silent leave; in flight | 2,615; 2,421; 79 | 2,457; 2,085; 176 |
| 1: shown by a relay that rejoined a side that lost the publisher less than 5 s ago | 8,758 | 6,026 |
| 2: late, with no silent failure | 110,722 in 3 runs, up to 10.10 s | 7,420 in 2 runs, up to 5.05 s |
| 2: late, under the condition on detection | 17,341 in 1 run, up to 4.13 s | 2,638 in 1 run, up to 3.35 s |
| 3: more restarts than changes | 0 of 7.5 million | 0 of 5.6 million |
| Goal: restarts while a route existed | 229,712 in 3 runs | 11,518 in 1 run |
| 4: bad chains; v2 links at v1 relays, polled | 0 of 3.0 million; 0 of 29,325 | 0 of 2.5 million; 0 of 23,403 |
| Starts and ends that do not alternate | 0 | 0 |
| Frames corrupt, mixed, out of order or repeated without a restart | 0 of 2.0 million | 0 of 1.6 million |
| Frames repeated across a restart | 189 in 1 run | 0 |
| Gaps in frames: with no end nearby; just before an end | 0; 5 | 2; 6 |
| Frame pauses above 0.7 s with no silent failure | 79 in 3 runs, up to 3.22 s | 23 in 2 runs, up to 3.27 s |
| Longest frame pause near a silent failure | 3.1 s | 3.6 s |

### Wrong answers

| Finding | Condition | Outcome |
| --- | --- | --- |
| **Overload.** 296 relays: a gateway drains at the instant of a storm, and three more within 4.1 s. Starts are late, and names restart while a route exists (next table). | None at the time | Now an assumption in the guarantees. 1832619 was aimed at it, and still misses it. |
| In one of those runs a draining relay ended a silently departed name after 5.17 s, and closed its client 5.2 s after SIGTERM. At 1832619 another relay took 5.04 s. | None at the time | Documented, not fixed |
| 296 relays: three gateways pause 49 ms after a storm begins. 13,399 starts took up to 3.76 s at 6bff89f, and 17,341 up to 4.13 s at 0fadb8e. At 1832619, 2,638 took up to 3.35 s. | Detection of a silent failure | `lab check` does not know the condition, and fails the run |
| A takeover fires after both publishers have left: up to 0.7 s after, or at the end of a pause. Per name that is a reappearance; the name ends again within 0.7 s. The table's one reappearance is alike: a publication under 3 s old, shown for 10 ms, 0.14 s after it left. | Promise 1 is per publication | Now stated |
| After a restart of one publication, three subscribers got up to 8 s of old groups again, 189 frames in all, in one run at 0fadb8e. | None at the time | [Fixed](forwarding.md#old-groups-after-a-restart-and-a-takeover-behind-a-cut): they got another subscriber's backfill |
| A second publisher took over for 2 s while a region was cut off. Two subscribers there saw no end, and lost 5 frames of the older publication. One run at 1832619. | None | [Fixed](forwarding.md#old-groups-after-a-restart-and-a-takeover-behind-a-cut): the origin had released the track |
| After a pause of 6.5 s, one batch with 49 starts arrived 1.3 ms before the overdue ends. It was probably encoded before the pause. One run at 1832619. | None | Not fixed |
| 200 relays, half of them the build `baseline`, drains only and no CPU load: 15 starts at 11 relays took up to 3.06 s at 1832619. The latest was a standby after a clean end. The trace passed at 65a7676 and 0fadb8e, once each. | None | Not analysed, not fixed |
| A drain of the only path costs a restart even if the relay returns at once. A kill with a restart 1 s later costs none. | One restart per change | Now stated |

| The overload trace | Busy processes per host | Starts later than 3 s | Longest, s | Restarts while a route existed |
| --- | --- | --- | --- | --- |
| 2a877fa; 0fadb8e | 0 | 0; 0 | 1.6; 1.6 | 0; 0 |
| 2a877fa; 0fadb8e | 8 | 181; 262 | 3.5; 3.5 | 0; 0 |
| 65a7676; 2a877fa | 16 | 14,594; 2,802 | 7.1; 4.7 | 73,887; 6,384 |
| 0fadb8e, twice | 16 | 105,479; 4,981 | 10.1; 5.1 | 197,856; 31,756 |
| 1832619 | 0 | 0 | 1.7 | 0 |
| 1832619 | 16 | 7,405 | 5.0 | 11,518 |

Nine traces of 5 to 7 relays isolate one case each, such as rolling and adjacent drains, a drain beside a paused
alternative, and three successive cuts or pauses. At 6bff89f, 0fadb8e and 1832619 they had no restart and no lost or
repeated frame. A drain onto a route 880 ms slower paused frames for 0.8 s.

### The checker can fail

| Input, at 0fadb8e | Reported |
| --- | --- |
| 24 real relays without the rule `proof` | 487 reappearances, 793 stale after a departure, 4,684 stale while unreachable |
| Without `publisher-timeout` | 22,314 missing |
| Without `grace` | 4,599 restarts while a route existed |
| The same trace with every rule | None of these |
| A passing record, edited: a double start, flapping, a false end; a dropped group, a duplicated frame, swapped frames, a stall | Each one |

The checker itself was wrong twice. It did not judge the observer of a draining relay, so `lab check` found the end after
5.17 s first; all runs at 0fadb8e were then judged again. It also took frames that trail an end for a loss without a restart.
The lab passes no `RELAYMESH_` variable to its relays, so the first mutation runs had every rule; they need a wrapper as `--binary`.

### Changed tests

Every change to an existing test or scenario from a861b4a to 1832619 was read. None loosens a promise's limit, a fault's timing or a seed.

| Change | Verdict |
| --- | --- |
| `forward`: random reroutes wait longer for idle, since the cache went from 5 to 15 s | The margin had also grown from 5 to 10 s. Restored in 8ddcda7. |
| `forward`: the scripted publisher waits 15 s for idle; the slow subscriber's cache bound follows the constant | They follow the documented retention |
| `relay`: the grant test's paths are relative to the session's root | It had lost the escapes through a granted prefix, such as `own/../victim`. Restored in 8ddcda7. |
| `relay`: the test of one of two announce streams ending was replaced | A session now has one such stream. The new test also requires that the session survives. |
| `sim`: another topology measures the rule `upstream-end` | The old one no longer shows a gain (5.9 ms with and without). The factor required is the same. |
| `sim`: `TestBulkReroutes` went from 60 to 30 seeds when churn was added | All 60 pass |
| Five wire vectors were removed; waits for a log line went from 30 to 60 s | Their codecs were removed; no promise is timed there |

### Following the docs

From a fresh clone at 6bff89f and ecff835: the demo passed, and a three-relay mesh with mutual TLS, a client certificate and
a token was upgraded from the build `baseline` and rolled back with the runbook's blocks. A name outside the grant, a name
without its root, a paused origin and a silent publisher were each diagnosed. The docs lacked the step that lists peers, the
handover, the meaning of the build `(devel)`, and that `routes` waits for an unresponsive relay of `--fleet`. All four are added.
A WebTransport client prefixed an idle timeout with `H3_DATAGRAM_ERROR`, which is fixed.

## First audit: up to 24 relays

### Workload

33 runs of `relaymesh lab run`, 50 s each, on 6 shared cores: 17 at 08a28f3, 13 at adea420, and 3 repeated traces at 3bf1479.
Each had 10, 20 or 24 relays of mixed versions in a line, ring or random graph, with 1 to 120 ms and up to 5% loss per
link, about 400 names, a storm of 80 ends, names with up to three publishers, and 25 subscribe events. Faults overlapped,
lasted 0.2 to 32 s, and had starts and departures clustered around them.

In all: 65 kills, 69 stops, 120 pauses, 63 cuts, 71 one-way cuts, 8,935 clean and 3,179 silent `unpublish` events; the
observers received 222,007 starts and 166,478 ends. `lab check` passed every run.

### Results

The checker applies the literal terms first. Counts are per name and relay. Cases under a condition were classified by a
rule, and a few of each kind were read event by event.

| Promise | Result |
| --- | --- |
| 1: ends within 5 s of the last departure | No violation; the longest took 4.78 s |
| 1: no reappearance | None. In 64 cases a new publication arrived after its publisher had left and an older one had ended, which is allowed. |
| 1, 2: ends within 5 s of becoming unreachable | 440 literal misses under the documented condition on one-way cuts, and 297 under a condition that was not documented (below) |
| 2: announced within 3 s | One literal miss of 3.007 s, under the documented condition: the awaited route failed silently, and the other had worked for 2.2 s. The next longest took 2.78 s. |
| 3: one restart per change | No excess in 54,466 restarts. Any fault in the mesh counted as a change, so the check is weak while faults are dense. |
| Goal: no restart while a route exists | Missed 62 times, all in the two runs of one trace: a 20-relay ring with one chord, where a cut followed a kill by 0.7 s |
| 4: chains and encodings | 788,057 selected chains polled from the admin API: at most 16 hops, no repeated relay, never the receiver. No v1 relay reported a v2 link in 13,591 link samples. |
| Starts and ends alternate | No violation |
| Frames | 58,806 received, none duplicated. 2,619 were lost, all but 13 around an outage or a restart. |

The undocumented condition: an unreachable publisher leaves silently, and the path returns before its origin notices. The
name is then shown for more than 5 s after it was last reachable and live, though never for 5 s after the departure. No
relay can distinguish this from a live publisher, so `docs/guarantees.md` now states it. To reproduce with two relays: cut
at 1 s, leave silently at 3.7 s, heal at 3.8 s; the end arrives at 7.6 s.

12 of the 13 frames (4 at each of 3 subscribers) were lost in a 5.3 s gap with no end, while the origin's two peers
were paused for 2.2 s one after the other. The gap recurred at 3bf1479 and the loss did not; two traces of 4 relays lost
nothing. [Forwarding](forwarding.md#successive-reroutes) has the probable causes and their fixes. The 13th was lost while relays nearby showed another, short publication of the name.

### The checker can fail

| Input | Reported |
| --- | --- |
| Real relays without the rule `proof` | 50 stale after a departure, 16 reappearances |
| Without `publisher-timeout` | 562 missing, 11 frame stalls |
| Without `grace` | 29 restarts while a route existed |
| The same three traces with every rule | None of these in the two that were judged |
| A passing run, edited: a ghost, a reappearance, a false end, flapping, a double start, duplicated and absent frames | Each one |

### Following the docs

A three-relay mesh with mutual TLS, client certificates and a token was set up from the docs alone, upgraded from v1 to v2
and rolled back with the runbook's blocks, with one build as both binaries. Every command worked. Three missing broadcasts
were diagnosed: a name without its root, a paused origin, and a name outside the publisher's grant. The last gave no error
at the client and no log line or counter at the relay. It now gives all three.

## Libraries

| Assumption | Against the source |
| --- | --- |
| Both QUIC libraries: no stateless reset for packets of up to 42 bytes; lower priority values go first | Holds |
| quic-go and webtransport-go: accepted streams release their credit | Holds |
| The peer library: `DisablePathManager` follows the latest address; the window is within its packet limit | Holds |
| The idle timeout is the client's if that is lower | quic-go raises it to 5 s. The docs are corrected. |
| A secret needs 32 bytes | go-jose needs 48 for HS384 and 64 for HS512, so a shorter key loaded and then refused every token. Fixed in adea420. |
| Unknown claims are ignored | `encoding/json` ignores case, so a signed `PUT`, `Root` or `EXP` widened the grant. Fixed in 3bf1479. |
| `alg: none`, expired or malformed `exp`, overflowing `nbf`, `null` in a prefix list | Refused |
| An unknown `crit` header, a repeated header or claim, `exp` of 0 or as a string | Refused |
| `exp: null` is malformed | It counted as absent, so the token never expired. JavaScript encodes NaN so. Fixed. |
| A QMux side with an idle timeout sends its own pings | `@moq/qmux` pings only while it sends nothing. A real publisher of one small frame a second timed out after 35 s. Fixed: the relay answers with MAX_DATA, and it was still connected after 50 s. |
| A QMux receiver returns the credit of discarded bytes | `@moq/qmux` does not, for a stream that it has cancelled. A real subscriber of 5 MB/s stalled for good after about 70 unsubscriptions. The relay cannot know the amount, so it now closes such a session after 30 s. |
| QMux error codes fit 32 bits | Larger ones were truncated, possibly to a known code. They now saturate. |
| QMux final sizes, a reset of an unused stream, message sizes, streams opened out of order | Hold, against `@moq/qmux` |
| A client grants enough streams | `@moq/qmux` grants 100 of each kind. Documented. |
| A WebSocket's control frames wait as long as its data | coder/websocket gives a pong 5 s, and then fails the connection. Only clients that send WebSocket pings can meet this. Left. |
| webtransport-go: session flow control is off, a second session is refused, and a closed session is not taken for a stream reset | Holds |
| A WebTransport session that ends with FIN and no capsule has code 0 | The library reports an HTTP/3 error, so the session's tracks were kept as after a failure. Fixed, for every call on the session and its streams. |
| moq-lite-04: an unknown stream type is only reset | Holds with `@moq/net` in Node and Chromium, for the refusal stream |
| moq-lite-04: a subscription's priority and maximum latency | The relay ignores both. Documented. |

## Not checked

By any audit: more than 296 relays, routes near the hop limit in a large mesh, faults in runs longer than 50 s, frames at video
rates, the loss of a whole host, wrong clocks, external relays, browsers, WebSocket, the systemd steps, and the bytes on
peer links. The first covered only 24 relays and small storms, and the second did not run the test suite as a newcomer.

The lab's histories have no publication IDs, so promise 1 was judged per publication only for the later audits' own clients.
Any fault in the mesh counted as a route change, and any silent one as grounds for the condition on detection, so those two
checks are weak while faults are dense. Most traces ran once per commit, and results under overload vary widely.
