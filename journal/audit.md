# Independent audit

The lab's checker and the simulation share their authors' reading of the promises. This audit used a separate trace
generator and checker, written from the public formats without reading `internal/lab/check` or `internal/sim`. They are
model-written Python scripts and are not in the repository.

## Workload

33 runs of `relaymesh lab run`, 50 s each, on 6 shared cores: 17 at 08a28f3, 13 at adea420, and 3 repeated traces at 3bf1479.
Each had 10, 20 or 24 relays of mixed versions in a line, ring or random graph, with 1 to 120 ms and up to 5% loss per
link, about 400 names, a storm of 80 ends, names with up to three publishers, and 25 subscribe events. Faults overlapped,
lasted 0.2 to 32 s, and had starts and departures clustered around them.

In all: 65 kills, 69 stops, 120 pauses, 63 cuts, 71 one-way cuts, 8,935 clean and 3,179 silent `unpublish` events; the
observers received 222,007 starts and 166,478 ends. `lab check` passed every run.

## Results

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

## The checker can fail

| Input | Reported |
| --- | --- |
| Real relays without the rule `proof` | 50 stale after a departure, 16 reappearances |
| Without `publisher-timeout` | 562 missing, 11 frame stalls |
| Without `grace` | 29 restarts while a route existed |
| The same three traces with every rule | None of these in the two that were judged |
| A passing run, edited: a ghost, a reappearance, a false end, flapping, a double start, duplicated and absent frames | Each one |

## Following the docs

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
| A WebTransport session that ends with FIN and no capsule has code 0 | The library reports an HTTP/3 error, so the session's tracks are kept as after a failure. Left. |
| moq-lite-04: an unknown stream type is only reset | Holds with `@moq/net` in Node and Chromium, for the refusal stream |
| moq-lite-04: a subscription's priority and maximum latency | The relay ignores both. Documented. |

## Not checked

More than 24 relays, storms of thousands, CPU overload, `impair`, loss above 5%, bandwidth limits, wrong clocks, external
relays, browsers, WebSocket, the systemd steps, and the bytes on peer links. Histories have no publication IDs, so promise 1
was judged per name.
