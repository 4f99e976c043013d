# Design review

## First review

A model that wrote none of the code compared it with the project's style guide. It read `forward`, `external`'s link,
responder and verifier, the client transports, the client side of `relay`, `client`, `cmd`, `config`, and most of `auth`,
`identity`, `wire/v1` and the lab's formats. The rest was covered only by tools: a search for repeated lines, `deadcode`,
and scripts that list function names, function lengths and options that nothing sets.

### Changed

| Finding | Change |
| --- | --- |
| Only tests used the FETCH, PROBE and GOAWAY codecs, the SUBSCRIBE_DROP encoder, `WriteHistory` and `GetCachedBytes` | Removed. The strict decoder uses none of them. |
| Three test suites each had their own code to start a process, read its log and find a relay's addresses | `testsupport.Process` |
| A client had one announce stream and one publisher per granted prefix | One of each, which reporting a name outside the grant needed anyway |
| `forwarder.go`, `track.go` and `upstream.go` had two or three jobs each; `external/link.go` also read announcements | Split into `route.go`, `broadcast.go`, `teardown.go`, `errors.go`, `frame_scanner.go` and `external/hints.go` |
| `external` and `qmux` repeated a stream reset and the conversion of an error code | One function each |
| About 40 private functions in `forward`, `external`, `qmux`, `wire/v1`, `routing`, `node` and `relay` were a verb alone | Renamed with a noun |
| Four packages each had a sleep that a context interrupts | `wait.Sleep` |
| Nothing evaluated the alert rules | `deploy/alerts_test.yml`, run by CI. All nine rules were right. |

The search for repeated lines gave 95 pairs. The first 60 were import blocks, declarations of the same shape, and test setups.

### Left

| Finding | Why |
| --- | --- |
| Exported functions that are a verb alone (`Dial`, `Publish`, `Watch`, `Listen`, `scenario.Load`) | The package or receiver is the noun, and some are public. |
| A stream reset exists in `forward` and `relay` | One takes a stream of either direction. Each is under ten lines. |
| `relay.Options.PeerSocket` is set only by tests | It is how they cut a link between relays in one process. |
| `history.ApplyOnSchedule` is used only by the simulation and tests | Three packages share it. |
| `/metrics` has no help texts, and `promtool check metrics` objects to 11 suffixes | The manual has the meanings. No name of a `relaymesh_` metric breaks those rules. |
| Tests with real processes or sockets sleep in `interop/moqrelay` and `clientlisten` | Mostly to show that nothing happens in that time |
| The operator and client manuals were not cut | They had no history or repetition to remove. |

## Second review

Another model followed the README and the manuals from a fresh clone before it read any source: the demo, the tests
(5 minutes on 2 cores), the upgrade rehearsal from `baseline` and back, a mesh of three relays with tokens, and about 130
commands, most of them operator mistakes. The systemd and `ssh` steps were only read. It then read the code of `lab`, `admin`, `auth`,
`config`, `identity`, `clientcli`, `external`, `cmd` and `bench`. The other packages were covered only by tools.

### Operator mistakes

| Mistake | Before | Now |
| --- | --- | --- |
| `peer-listen` or `admin-listen` on the port of `listen` | `config check` passed it, so the runbook would have stopped a relay that could not start again | Refused |
| The relay's own certificate as `tls-ca` | Valid, although no peer's certificate can chain to it | Refused |
| A `max-cache-mib` that overflows in bytes | Valid | Refused |
| `public-cert` with a byte order mark (found by reading) | Not removed, unlike in every other file | Accepted |
| `routes /rooms/alice` | `unknown` for a live name | Slashes are normalized, as for clients |
| A configured peer that is down | Direction `in` | `out` |
| `--admin HOST` | Queried port 80 | Refused |
| A host name that the certificate lacks | Advised `--ca` | Names `cert relay --host` |
| `--cert` with an `https://` address | "expected a token" | Says that it applies only to raw QUIC |
| The peer port is in use | "peer address", which reads like the `peer` setting | "listen for peers" |
| A certificate nears its expiry | No command showed the date, and no manual covered renewal | `config check` prints it. Renewal and CA rotation are documented, and were run on three relays with no closed session. |

The installation steps also lacked the token key, so no client with a token could have connected.

### Design

`deadcode` found nothing new. The search for repeated lines gave 106 pairs; the first 70 were imports, declarations and test
setups. The repetitions below were shorter than its six lines or differently written, and were found by reading.
The change removed 888 lines and added 815, without imports; most of those moved.

| Finding | Change |
| --- | --- |
| Four HTTP GETs with their own error handling | `admin.FetchJSON` and `Client.SaveProfile`. The lab's hosts keep theirs, which uses no proxy. |
| Four file readers removed a byte order mark, and two writers created a file exclusively | Package `textfile` |
| Two copies each: loading a CA directory, describing a TOML error, listing violation counts, the grant's flags, the checker's limits, the trace's file name | One each |
| The history and measurement writers had mutexes and a buffer pool, but only sequential callers | Removed |
| `LoadCredentials` had a hint that validation made unreachable | Removed |
| JSON lines were indented and then compacted, to reuse the escaping | `console.EscapeJSON` |
| Two jobs each: the runner's `run.go`, `sampler.go` and `machine.go`; `bench/compare.go` and `sessions.go`; `external/wire.go`; `identity/credentials.go` | Split |
| `audience`, `loneRelay`, `player`, `withPair`, `recordBaselessStart` and others | Technical names |

### `test/mesh` on saturated cores

It had failed 2 of 40 runs with six copies on 6 cores. Two copies on 2 cores with `-test.parallel 12`, six times the default
load, reproduced that at once. A 12-relay mesh got 0.1 cores, a third of its need, while its lab issued events within 32 ms:
the relays ran at nice 10, below the clients and link emulators of all parallel labs.

| Relays of the tests | Runs that passed under that load |
| --- | --- |
| Nice 10, the lab's default | 0 of 8 |
| Nice 0 | 40 of 48, in batches of 4 of 4, 5 of 6, 13 of 14 and 18 of 24. The last ran on two pairs of cores at once. |

The tests now pass `--relay-nice 0`. No limit, workload or assertion changed. One of the eight failures was a test that had 3 s
to list a lab's children; it now lists those of a run that does not end. In another run, a test that had kept nice 10 did not start in 30 s; it now
uses nice 1. The others were late starts, late ends, restarts and too few frames. They were not traced one by one, and are taken for the load
itself: the suite checks real-time limits. A slow program start was a wrong guess: it takes 17 ms. At the default load on 2 cores, 4 of 4 runs passed, and one with `-race`.

### Left

| Finding | Why |
| --- | --- |
| No metric or alert for a certificate's expiry, and an expired `public-cert` is accepted | The first is a feature. Refusing the second would also stop the relay's transit. |
| `token-key` accepts a private key | Secrets of HS algorithms must be accepted, and it verifies correctly. |
| `--log-level warning` gets the library's error, which lists no values | `--help` lists them. |
| `publish NAME </dev/null` can exit with 0 before the relay's refusal arrives | It has nothing to send. |
| Four searches of a graph, and four `getTime` functions of two lines | The checker must share no logic; the others differ in their types. |
| The figures in `docs/external-relays.md` were not measured again | `moq-relay` was not built. |
| The manuals grew | They had no history to cut, and lacked the steps above. |
