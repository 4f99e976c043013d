# Independent audits

The lab's checker and the simulation share their authors' reading of the promises. Each of two audits used a trace
generator and checker of its own, written from the public formats without reading `internal/lab/check` or `internal/sim`.
They are model-written and are not in the repository. The second audit read the changes to `internal/sim` after its
checker was written.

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

By either audit: more than 296 relays, routes near the hop limit in a large mesh, runs longer than 50 s, frames at video
rates, the loss of a whole host, wrong clocks, external relays, browsers, WebSocket, the systemd steps, and the bytes on
peer links. The first covered only 24 relays and small storms, and the second did not run the test suite as a newcomer.

The lab's histories have no publication IDs, so promise 1 was judged per publication only for the second audit's own clients.
Any fault in the mesh counted as a route change, and any silent one as grounds for the condition on detection, so those two
checks are weak while faults are dense. Each trace ran once or twice per commit, and results under overload vary widely.
