# Independent audits

The lab's checker and the simulation share their authors' reading of the promises. Each audit therefore used trace generators and a checker written from the public formats
by someone who wrote none of the code. These tools are model-written and are not in the repository. This file has the seventh audit in full and the earlier ones in summary.
`git show 9dd0644:journal/audit.md` has their tables.

## Seventh audit: commits a0e765e to 9f3ea06

### Method

Each run had 2 to 68 relay processes and up to 44,000 names, and took 9 to 75 s on two to six cores of one machine. A client of the Go package watched each relay and logged publication IDs and
frames, others failed over between relays, and routes and link protocols were polled. A case is named graph-versions-profile-seed, where `old` mixes in relays of the release.

The set has 36 cases: the 17 of the sixth audit, five reproductions, and 14 with these new profiles on tori, hubs with about 40 links, and a direct link beside a slow path and a path beyond the hop limit.

| Profile | Faults |
| --- | --- |
| `partition` | Three partitions of 4.3 to 9 s in succession, some one-way, with staggered heals and a storm of ends at each heal |
| `detour` | The direct link or one of its relays fails three times, while names start and end. The detour takes up to 0.8 s. |
| `stallkill` | A relay is paused three times for 0.6 to 1.7 s and then fails, while names start and end. |
| `stormpause` | Five relays, an origin among them, are paused within 60 ms of the start or end of 6,000 names. |
| `starvedoverload` | Four hubs share one core with 16 busy processes. One restarts and one is paused, each in a storm. |
| `origindrain` | Nine origins drain in three waves while their names move. The lab and the simulation set `drain-timeout` to 0; the last two passes used the default. |
| `roam` | The relays of clients with fallback addresses are killed, paused and drained. |

The set ran on a0e765e, where the new profiles were developed, and with new seeds on 4fe0d13 and on d3085b6. 30 cases passed on 4fe0d13 and 32 on d3085b6. With the further cases, those two commits had
104 runs, 19 million starts and ends, 3.7 million frames and 145,000 chains. None had the reappearance of a publication at a current relay, an excess restart, a bad chain, a wrong encoding, or starts and ends that do not alternate.
Every false end involved a relay of the release, and every stale name a relay that was short of CPU time.

Seven further cases ran on 9f3ea06, and five passed. One had the late starts on a line of 840 ms that are listed below. In the other, 31 live names started over a link with a one-way cut and ended
4.3 s after that cut. Condition 4 of the guarantees covers that and `lab check` accepts it; the audit's checker does not know the condition.

### Fixed

| Finding | Cause | Fix |
| --- | --- | --- |
| A transit relay that stalls and then fails delayed starts to 3.5 s, with four relays and no load. | Its last report of overload blocked requests for another route until the suspension, 3.25 s later. | 97ca837 |
| Waves of more than 1,024 ends by lease held back unrelated new names for 4.6 s. | The gate after late ends applied to all names of a watcher, and each wave moved it. | 97ca837 |
| `Watch` at a restarted relay of the release reported a reappearance, up to 2.1 s after the departure. | It held no start after an end that it had made itself. | d3085b6. `Watch` now lacks live names and their frames for 8 s after such an outage. |
| A client's idle timeout was logged as unread announcements. | Any timeout counted as the write deadline. | By d3085b6; read, not run |

Of the sixth audit's findings, the memory limit now holds with 100 sessions that open all their streams at once (217 of 256 MiB), and a restart on links of 450 ms causes no late start.

### Remaining

| Finding | Reproduction | Measured |
| --- | --- | --- |
| **A relay that is short of CPU time delivers its ends more than 1 s after it resumes.** | `wheel-mix-overload-203`: 31 relays on one core with 12,000 names and storms of 8,000; one is paused for 4.6 s. `hubs-mix-starvedoverload`: the pause is 6 s. | Every run: 6 to 1,472 stale names, by up to 0.95 s. One run on a0e765e, under further load, also had 1,184 false ends. |
| **Under overload, names end falsely in a mesh with the release.** | `hubs-old-stormpause-41`: 68 relays on two cores, 17 of them the release | 3 of 4 runs: 80 to 999 false ends; 294 of the 999 were at current relays, for names from the release. Up to 1,153 stale names, by up to 0.3 s. The one run on d3085b6 was invalid, since the lab was late. |
| A drain causes false ends when the detour is long and passes the release. Promise 3 allows that restart. | `bypass-old-detour-31` and `-73`: the detour has six links of about 120 ms. `wheel-old-restart-160` | 48 to 68 false ends in each run of the first two, some at current relays; 9 at a relay of the release in 1 of 3 runs of the third |
| A start over a detour of about 0.8 s misses its 3 s. | `hoop-mix-stallkill-41`: a ring of 20 with links of 50 ms; a relay stalls and is killed as a name starts. | Every run: 3 to 7 starts after up to 3.33 s. On lines of 840 ms (`far-mix-cut-81`, `far-mix-origindrain-41`), a cut or a restart gives up to 3.08 s in some runs. |
| A relay that stalls twice on the fastest path delays an origin that returns, although another path works. | `theta-mix-stallkill-41` | 1 of 3 runs since 97ca837: 97 starts after up to 3.8 s. The cause was not traced, and a reduced trace passes. |
| A Go client that fails over lacks a name while a standby is live. | `cube-mix-drain-9`: the newest of three publishers has left, and the second is silent. | 1 of 3 runs: 4.5 s |

Frames paused for 4.1 s in one run when the detour took 0.8 s. Overload delayed starts, which is allowed.

### Runs that do not count

About 20 runs overlapped a 600-relay mesh at a higher priority, which left relays and clients under 1% of a core each. They had false ends, stale names and a few reappearances, and the lab's own events were up to 2.7 s late.
They were repeated without that load. The first version of `stormpause` made the lab open thousands of sessions, so its runs were invalid and the profile was changed.

The audit's checker was wrong twice. It aligned the Go client's clock by preloaded names, which showed reappearances that were none; that was corrected and the runs were judged again.
It also reported three frames that were repeated after a restart, as the manual allows; that case counts as failed on 4fe0d13.

### Changed tests since 9dd0644

| Change | Verdict |
| --- | --- |
| Simulation: the allowance `overload` | **Too loose.** A report of overload at any relay excused a late start of any length, which covered the first finding above. Deleted in 93596a8. |
| Simulation: `distant-standby` | It used the release's 2.5 s at current relays too. Corrected. |
| Simulation: `overlapping-faults` | It accepts only the restart that promise 3 allows. It is a choice of cost, which the code now says. The earlier fault may be anywhere in the mesh. |
| Simulation: `release-detection` | Stricter than before, but a silent failure anywhere still restarts the 3 s of all paths through the release. |
| Simulation: `release-evidence`, `release-alone`; the records of stalls and of a stop during a pause | Right. The two allowances are each proved by a second run. |
| `lab check`: a pause counts among the causes of a restart | Right. Each event still explains one restart. |
| `lab check`: a start within 1 s after a pause | Acceptable, since written bytes cannot be recalled. The checker cannot tell whether the start was written before the pause; no valid run showed an older one. |
| `TestSessionsAtTheirLimitsLeaveTheRelayWithinItsMemory` | Stricter, since all sessions send at once. It no longer required a shortage, and one input peaked at 125 MiB. 9362f06 requires it again for unread data, but not for streams. |
| The test of a short drain allowed 5.5 s | 5 s since 9362f06 |
| The mutation `hold` has a new workload | Acceptable, since it measures a cost. The old workload gains a factor of 1.42 (625 against 888 distances), below the required 1.5, and is better without `stamp-timeout` (544). |
| `test/mutation`: a longer trace for the reappearance | Right. It is harder with the rule, and no longer depends on the preload. |
| `upgrade-release` upgrades edges first, with no storm during a batch | An easier workload, which follows a new condition in the runbook |

## Earlier audits

The first five checked the release's core, before the rebuild.

| Audit | Commits | Runs; largest mesh | Main findings |
| --- | --- | --- | --- |
| First | 08a28f3 to 3bf1479 | 33; 24 relays | No violation beyond the conditions, of which one was undocumented. Successive reroutes lost frames. |
| Second | 6bff89f to 1832619 | 121; 296 on four hosts | Under overload, starts took up to 10.1 s and up to 229,712 names restarted while a route existed. Frames were repeated across a restart. |
| Third | 0aa721c | 62; 296 on four hosts | Three gateways that pause 49 ms after a storm begins delayed starts to 5.8 s. A takeover upstream paused frames for 5.7 s. |
| Fourth | 05c7ba5, 22dd802 | 156; 296 on four hosts | A one-way cut, a drain and the heal left names stale for 5.2 s. Repeated cuts postponed a takeover for 11.2 s. The trace with three paused gateways had up to 16,616 late starts. |
| Fifth | bc5500f | 107; 200 on four hosts | On a path of 920 ms with 10% loss per link, 40 runs had 27 restarts with no fault, against 7 before the cap on proofs. `Watch` had reappearances after a failover. |
| Sixth | a5583e0 to a22a2c7 | 200; 32 | One silent publisher made the Go client end all broadcasts of its origin. A congested link queued small groups without limit. Both were fixed at once; the seventh audit has the state of the other five findings. |

The first five showed that their checkers fail on relays with a rule switched off. The sixth showed that its checker, which the seventh reused, detects each of 11 corruptions of a passing run.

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

The rebuilt core has not been audited on several machines or with more than 68 relays. No audit ran faults for longer than 75 s, frames at video rates, the loss of a whole host, wrong clocks,
external relays, browsers or the systemd steps, or inspected the bytes on peer links.

The lab's histories have no publication IDs, so promise 1 was judged per publication only at the Go clients. Any fault in the mesh counted as a route change, so the check of promise 3 is weak while
faults are dense. Most cases ran once per commit, and results under overload vary widely.
