# Independent checks of links, client protocols and the fleet

A model that wrote none of the code ran relay processes on loopback, on builds from `dce2bb9b` to `a47b4121`. The base for comparisons is `3b0b48fc`.
The checks had five shared cores, of which the hypervisor withheld up to 70%. Settings were the defaults, apart from `--dev`, `GOMAXPROCS` and those under test.

## Findings

| | Finding | Reproduction | State |
| --- | --- | --- | --- |
| 1 | A MoQT publisher could close peer links, again at each resumption. The record stream refused its subgroup ID. | A subgroup ID from 2^62 on, and a viewer at another relay. 13 to 66 new links per relay in 50 s. | Fixed, and verified |
| 2 | A data stream that was reset before the relay had read SETUP closed its MoQT session. | Six sessions of the random clients | Fixed. It did not recur in two runs. |
| 3 | A block cancelled a PUBLISH_NAMESPACE with EXCESSIVE_LOAD. A query in PATH hid the token option. | By reading | Fixed, and not retested |
| 4 | A JSON source with a repeated member lifted a block. | `{"version":1,"block":["a"],"block":[]}` | Fixed, and verified |
| 5 | A Go viewer of a blocked name gets an unknown result and waits. The manual promised code 6. | Only the viewer's relay has the block. | The manual is corrected. |
| 6 | The relay's log had valid tokens. | `/room&jwt=TOKEN` as the path, or a token in a close reason at the debug level | Fixed, and verified |
| 7 | On raw QUIC, moq-lite-06 got the code 0x52e4a40fa90f for an absent track or group, instead of 0x33. | `TestAbsentTrackHasTheRegisteredCodeOnRawQUIC` | Fixed |
| 8 | `/readyz` had no answer during the first 10 s if the source's server was silent. | A server that accepts and never answers | Fixed, and verified |
| 9 | Behind `moq-relay`, a producer ran for 16 to 18 s after its last viewer had left. | `TestProducerStopsAfterItsLastViewerBehindAnExternalRelay`: it fails in each run on several cores, and passed 3 of 3 on the base. | Fixed afterwards. Its original test passed 3 of 3. |

Finding 9 began with `e5261bdb`, and does not show with `GOMAXPROCS=1`. A viewer left 3 s after it had subscribed, and the origin's feed got a `Cancel` with a `Linger` of 1 s, probably the rest of `announcementLinger`.
`closeFeed` resets the subscription for any `Linger`, so the publisher, a `moqclient` on moq-lite-04, waits for a further `Retention`. A FIN after the origin's own wait might fix it. A FIN also confirms delivery, so the fix sends it only after a `Linger` of at most `AnnouncementLinger`. An interruption begins with a whole `Retention`.

## Checks without a finding

| Check | Result |
| --- | --- |
| Seven lines of 2 to 17 relays, with 1 to 150 ms per link, two with 7e914c8. 86 cuts, one-way cuts and pauses of 2.45 s minus the path's round trip. | No false end |
| Their origins were then killed or cut off one way. | The end came within 4.5 s, or as a paused relay resumed. No reappearance. |
| 16 kinds of end, outage, move and failover, for publishers and watchers of moq-lite-04, 05 and 06 and MoQT 18 and 22 | All pairs kept the promises. The latest end came after 4.47 s. |
| Random clients of those versions on raw QUIC, with boundary values, datagrams and corrupted bytes. Ten runs of 50 to 120 s, one with the race detector and two with 7e914c8 in the route. | No panic, race or malformed output. After 45 s without clients, no track remained. An eleventh run was starved in its setup. |
| Grants, expiry, name limits and blocks over MoQT and moq-lite-06 | No request got more than its grant. |
| Incomplete objects of 32 MiB, requests and updates, with `max-memory-mib = 512` | The peak RSS was 350 MiB. Sessions that were closed got the cause. |
| Seven relays under 18 drains, kills, pauses and cuts, with standbys: 68,534 frames and 58,700 events | No restart, loss or repetition |
| A webhook that fails at random, while the followed relay is killed, drained or paused: 9,107 events | Starts and ends alternate, no end is early, and the directory is exact. 100 of 4,317 short broadcasts were not reported, which the manual allows within a gap. |
| 21 faulty or unusual sources, and restarts while the source is down | The block held, except for finding 4. No log had the URL's password or the admin token. |
| 14 admin paths without a token, with an empty one and with a wrong one | 401 |

Two further runs of the seven relays had only [documented restarts](../docs/publications.md#moves), as on the base: of moves behind a gateway of 7e914c8, and of a name with a standby at a viewer's restarted relay.
Viewers got repeated frames in both. The harness does not record `IsRepeated`, so those are not traced.

## moq-relay 0.17.10

`interop/moqrelay/run` at `c42233a1`, ten tests at a time: 55 passed, and three failed. One is finding 9. `TestHopLimit` failed in all five cases and `TestTableStartsInTimeAndStaysAnnounced` in five of ten,
within two minutes in which the cores were saturated. All 15 cases passed in one further run with two at a time.

## Soaks

Each had 18 relays under drains, kills, pauses, cuts and client outages. The checker was changed to let a publisher's later sessions renew its broadcast, as moves do, and to report a restart in a move.

| Build, seed | Publishers | Longest timer delay | Result |
| --- | --- | --- | --- |
| `a47b4121`, 303 | 60 | 0.16 s | No violation in 76 faults, 35,287 announcements and 115,629 frames |
| The base, 303, at the same time | 60 | 0.36 s | One `ErrFramesMissing` without a missing frame |
| `e36c7ed6`, 302 | 150 | 2.3 s | **Failed on starved cores:** 20,154 false ends, 230 stale names, 8 reappearances, 38 losses without a result, and 19 calls of `Shutdown` or `Subscribe` that hung |
| `dce2bb9b`, 301 | 150 | | Starved. The harness ran out of file descriptors after 100 s. |
| `b26b47cf` and the base, 303 | 60 | | Starved. Both timed out without a result. |

The failures of seed 302 lie in its starved periods. Between 300 and 480 s it had one violation, an end that was 21 ms late. The base was not run under the same starvation, so a regression there is not excluded.
The harness carries all links and clients in one process, and the Go package adds to its load: in the worst 30 s it opened 10,167 source ports, against about 600 otherwise. One client used over 70 in 25 s.
That behavior is older than the base. Its effect on an overloaded relay has not been measured.

## Changed tests

By reading, against `3b0b48fc`. The replacements that are not listed are as strict as before, or their mechanism is gone.

| Test | What it no longer checks |
| --- | --- |
| `TestStartAtTheHopLimitIsTimely`, `TestSevereOverloadOnlyDelaysStarts` | They are intermittent expected failures, so they cannot fail. The first has no failing seed left among its 500, and would be stricter as an ordinary test beside one seed that fails. |
| The tests of `internal/relay` | Relays with more than four client loops. Only the tests on processes cover those. No timeout or assertion changed with that limit. |
| `TestEachPairOfVersions` | Its meshes run in turn, with a group every 45 ms instead of 20. That is a lighter workload, chosen after failures on saturated cores. |
| `TestFetchReturnsExactlyTheRequestedFrames` | It repeats its request for an absent track, so a first wrong code passes. |
| `TestForgedDialsOfOneAddressNeitherFillTheBacklogNorCostMuch` | It admits 64 dials instead of 40. It gained a bound on the backlog. |
| `TestClientOfAnEarlierDraftGetsNoMoreThanItsLimit` | It requires the stall that its predecessor recorded as a bug. That is right only if no client of QMux 00 or 01 loses credit, which was not checked here. |
| The viewer of `mediasim` | A result with `PrecedesCompletion` no longer counts as a completion. |

`TestStarvedRelayKeepsTheNamesOfManyPublishers` and `TestWatchersThatMoveTogetherSeeNoRestart` could not fail before, and now can. The first skips a failure if the host was late, and the second runs without its clients' garbage collection.

## Not checked

`moq-cli` and aiomoqt under faults, the new versions over WebTransport or WebSocket, JWKS URLs, DNS discovery, `admin-tls`, the status page in a browser, a drain with a herd, and a gateway with enough load to send on several cores.
