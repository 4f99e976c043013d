# Lab clients that move, and 2 million subscriptions

## Moves

In `upgrade`, publishers close at a stop and start elsewhere a second later, so it cannot show that a move is no restart.

| Option | Outcome |
| --- | --- |
| Schedule each move in the trace | Rejected: a real client chooses the time and the relay, and `relaymesh rollout` chooses the stops. |
| Rewrite the trace after the run | Rejected: histories, measurements and frames refer to its line numbers. |
| **Record unscheduled stops, starts and moves in the history** | Chosen. Old traces and histories keep their meaning. |

The lab learns a publisher's relay from the client's debug record `session started`, which needs no public API.
A plain observer gets no message at a move, so observers alone prove too little: in the first rollout of 12 relays they saw no restart,
while Go viewers had 123 restarts and 606 repeated frames. That build did not yet continue subscriptions. `max_restarts` therefore counts both.
A later build passed the same run, in which 9 relays were replaced, with no restart and no lost or repeated frame among 10,939.

Not covered: one client holds all names of an origin; a Go watcher's ends are not checked for lateness; clients move only among the relays of their host;
and without `max_restarts` a move excuses one restart, as relays of 7e914c8 need.

## Hosts

Hosts were balanced by relay count, so a region's gateways shared one, and each ran with `GOMAXPROCS=1`. All 2 million subscriptions did not load on 24 hosts.
The load estimate now counts, per second, 10 ms per relay, 2 ms per link end, 15 µs per end of a forwarded track and 30 µs per subscription.
These are round guesses from 7e914c8's 20 ms per relay and second and 24 µs per forwarded frame, not a fit.

| `production`, every subscription, 16 hosts | Estimated cores at a frame per second | Per host | Busiest relay | Relays per host |
| --- | --- | --- | --- | --- |
| `regional` | 125 | 7.6 to 8.0 | 0.9 | 34 to 39 |
| `tiered` | 102 | 6.1 to 6.5 | 1.7 | 11 to 48 |

One run of a model at about a 44th of that size passed: 15 relays of `tiered` as three hosts on 3 cores, 45,000 subscriptions, 1,000 publisher connections,
893 subscriber connections and a frame per 5 s. Its relays took 0.54 steady cores and its lab 0.56. That scales to about 50 cores, before the longer paths of 600 relays.
The full size has not been run.

The first host fetches the others' results over the port on which it reads their clocks. Pushing them was rejected, because then a host would accept writes.

## The question for several machines

Does `production` pass the checker with all 2 million subscriptions and a connection per publisher, and on how few cores? One 32-core machine cannot tell:
the model above needs about 50 cores for the steady load alone. The first run uses the 16 hosts of 8 cores that the target allows, and later ones use fewer.

| Run on 16 hosts | Result |
| --- | --- |
| `tiered`, seed 3101, `21d097af` | Failed. All 2 million subscriptions loaded, and 23 million frames arrived with none lost. Relays took 31 steady cores and the lab 28, and the hosts lost up to 44% of their time to other tenants. About 100 names ended falsely in the first seconds of the preload. About 1,900 never started: the load estimate ignored publishers' connections, so the busiest origin had thousands of them on one processor, and refused new ones. |

The estimate now adds 600 µs a second for each publisher's connection, which is about its share of those 59 cores.

| Run on 16 hosts, `215209a0` | Result |
| --- | --- |
| `tiered`, seed 3101 | Failed: 265,800 false ends, nearly all in the preload, 1.6 million late starts, and 18,308 subscriptions whose frames stopped. The busiest origin still refused connections. |
| `regional`, seed 3102 | Failed: 921,862 false ends, all in the preload, 439,493 late starts, and 4,968 subscriptions whose frames stopped. |

## A first explanation of the preload, which missed the main cause

The hosts were saturated: 20 to 45 threads were runnable on 8 cores, and the relays run at a lower priority than the lab. The first false ends came a lease after the preload began.
One host's share (40 relays of `regional`, 2,700 publishers and 130,000 subscribers, of which 2% have a connection) showed the same on few cores.

| Cause | Evidence | Change |
| --- | --- | --- |
| The lab's clients took as much CPU time as the relays | 1.3 to 1.7 steady cores, against 1.2 to 1.4 | Seven in eight run on event loops: 0.6 to 0.7 |
| The lab's heap grew during the preload | With 50% of steal, page faults took 30% of all cores, most of that in TLB shootdowns and the page table's lock | The heap is resident before it, in huge pages, and is not collected until it is full |
| A refused client dialed again after 50 ms | By reading | It waits for the time that the relay names |
| A relay with over 256 sessions per core refused all handshakes for as long as it had to wait for a core | By reading, and the busiest origin's log | It gives them a third of its own CPU time |

| That share on a quiet machine, three runs each | Before | After |
| --- | --- | --- |
| 4 cores | 2 passed, and 1 had 56,507 false ends | 3 passed |
| 3 cores | 1 had 34,021 false ends, and 2 had no result after 85 s | 3 passed |

The four changes were measured only together. Three are in the lab, so this is no gain of the relay. Stopped frames showed only in runs with false ends on a starved machine, and were not traced.
A host of the full mesh has about three times this relay load, since its paths are longer and its tables have 40,000 names.

## The run after those changes

One run of `tiered`, seed 3101, on 16 hosts at `d88744cb` did not finish its preload in 180 s. Origins on two hosts refused connections for lack of CPU time during most of it,
and the gateways' host was saturated. Other tenants took 0 to 20% of a host on average. The changes above are thus not shown to help at full size.

## The cause

The question for the next runs was which processes take a host's CPU time, and which rule refuses the handshakes. A model of one host lacks the gateways' and origins' real load.

| Run of `tiered` on 16 hosts | Finding |
| --- | --- |
| With a text for each refusal | No preload in 100 s, although most hosts had 2 or 3 idle cores. The CPU budget had refused nothing in the logs. Two origins were full by the time of their pings. |
| With 4.5 times that limit | It loaded, and had 923,267 false ends and 1.9 million late starts. |
| The same, with the relays' metrics | No preload. An origin with 3,008 publishers had 9,000 sessions. |

Two local relays then showed it in a minute: [another loop reset the sessions](bugs/reset-by-another-loop.md) that shared a socket. The limit of the pings stayed as it was.
Only the last of the four earlier runs had such clients. The three before it used quic-go for all, on saturated hosts.

The CPU budget had two exceptions: 50 handshakes a second with few sessions, and a third of the process's CPU time on a busy host. The second gave a nearly idle relay almost nothing, by arithmetic.
One rule replaced them in the builds of the runs below (42965c3e): without spare CPU time, a relay admitted 50 a second and core, unless that would delay 256 sessions per core. It had no measured gain, and is reverted.
TCP connections and forged dials could use up that rate: beside 735 TCP connections a second, 6 of 40 QUIC dials were admitted, against 40 without the rule. The runs were not repeated after the revert.

## Results

All runs have `--subscribe-sample 1 --dedicated-publishers --dedicated-subscribers 0.02 --frame-interval 5s`, so about 39,700 subscribers and 40,050 publishers have their own connection.
The hosts are virtual machines of 8 cores, whose processors differ by up to a factor of two. These runs of `8ff1cb0e` had 16 hosts, which lost about 1% of their time to other tenants.

| Scenario, seed | Verdict | 5,000 ends, p99 in ms | 5,000 new connections, p99 of the starts | Relays' steady cores |
| --- | --- | --- | --- | --- |
| `tiered`, 3111 | Passed | 290 | 1,265 | 27.6 |
| `tiered` with a gateway killed, 3113 | Passed | 302 | 1,177 | 26.3 |
| `regional`, 3112 | 35,114 late starts, mostly at one host | 448 | 3,044 | 35.7 |
| `regional`, 3115 | Passed | 425 | 1,904 | 32.1 |
| `regional`, 3116 | 266,462 late starts, mostly of one host's origins | 1,047 | 2,692, without those that never came | 33.0 |
| `regional` with a gateway killed, 3114 | Passed | 331 | 1,721 | 32.9 |

The floor is 174 to 181 ms, and the lab took another 16 cores. No run had a false end, a stale name, or a lost or duplicated frame among 16 to 18 million.
The last two seeds of `regional` were added after the first had failed. **`tiered` meets the target on 128 cores, and `regional` does so in two runs of four.**

| Earlier runs with the fix | Result |
| --- | --- |
| The same hosts: three of `tiered`, and two of `regional` with a gateway killed | All passed |
| 12 of them, `tiered` | The subscriptions did not load in 75 s. Two gateways of 92 links on one host took 0.7 to 1 core each, on one loop, at 23,000 tracks and 55,000 subscriptions. |
| 10 of them, `tiered` | 70,133 late starts, and 5,585 subscribe events without a frame at the end, most often in the region of those gateways |
| 16 other hosts, of which two lost over half of their time, `tiered` | 485,213 late starts, 5,574 stopped subscribe events, and 2,448 false ends in the preload, all from origins on one of the two |
| 16 others, with up to 60% for moments, `regional` | 364,772 late starts, 1,404 stopped subscribe events, and 7,015 false ends in the preload, all from origins on the busiest host |

No frame was lost in these either. Silences that ended had lasted up to 22 s, so the stopped subscriptions are probably frames that waited at a starved relay; that was not traced. 14 hosts were not tried.

### Weights for gateways

A saturated host gives a gateway no more CPU time than an edge. `262643eb` lowered each relay's nice value by its estimated load, and `7b357b5a` removed that, since it changed no verdict in three pairs of runs.
On 10 hosts it had no stopped subscription, but 132,905 late starts and 3 false ends. On 16, both variants passed twice.

## Left

- An origin on a busy host is full once its pings take 83 ms of wall time, and refuses publishers in a storm. That limit was chosen for quic-go. With 5,400 sessions the pings took about 50 ms, and up to 186 in the storm. One of 589 samples of all origins had skipped a tick.
- In one profile from before the fix, media took 55% of a gateway's CPU time, and the review of tracks alone 34%.

## After the fixes for false ends

The question: with all 2 million subscriptions, does `production` pass three of three runs on this version, one of them with a host lost in its storm?
The steady load alone takes about 50 cores, and 12 hosts of 8 did not load it, so the runs use 16. One of `uneven-storm` checks whether [the lab's dating of publishers](bugs/lab-dates-publishers-before-their-dial.md) explains all false ends of its cold table.

The build is 379f34c5, the flags are those above, and the hosts' processors differ by up to a factor of two. *Steal* is the most that a host lost to other tenants, averaged over the run.

| `production` on `regional`, seed | Steal | Verdict | 5,000 ends, p99 in ms | Starts, p99 in ms | Frames |
| --- | --- | --- | --- | --- | --- |
| 9501 | 10% | 74 late starts, the last by 0.01 s | 429 | 1,819 | 17.7 million |
| 9502 | 18% | Passed | 316 | 1,885 | 18.5 million |
| 9503, with a host of 41 relays destroyed 0.2 s into the storm of starts | 25% | 28,221 late starts, some until the end of the run | 478 | 2,421 | 16.9 million |

**The target is missed by late starts: one run of three passed.** None had a false end, a stale name, a reappearance, or a lost or duplicated frame.
The first late start of the third run preceded the fault. Its origin was one of 12 that had refused handshakes for lack of CPU time in that run. The late starts were not traced further.

**`uneven-storm` still has false ends in its cold table,** so the lab's dating was not their only cause. Both runs have the seed 9504, and the second had a log line per tick and expired lease. Neither had a stale name or a reappearance.

| Steal | Slowest start of the table | False ends of names with two publishers | Of names with one | Late starts | Frames |
| --- | --- | --- | --- | --- | --- |
| 35% | 56 s | 51,080 | 0 | 637,254 | 1 lost; 22,117 subscriptions stopped |
| 39% | 19 s | 77,012 | 338,272 | 58,868 | 6 lost |

- In the first, four relays of one region each had about 575 late takeovers, of 817 contested names. The host of that region's gateways was the one that lost 35%. Their logs show suspensions, and no more is known.
- In the second, the six origins with the most false ends of single publishers were all on the host that lost 39%. For 8 s its 49 relays had 2.2 of its 8 cores together, and each had a time of 1 to 5.2 s between two ticks. On most hosts, the origins with the most logged expiries had marked those publishers as silent.
  Whether [the move of a starved thread](processor-migration.md) helps or harms on such a host was not measured.
- By reading, [held starts](held-starts.md) help little here: publishers that dial over many seconds mostly join after the 3 s of a backlog.
