# Reviews of the built-in client stack

Two models that wrote none of the code reviewed `internal/transport/{quic,webtransport,quicloop,udploop,clientlisten}`, the clients' congestion controller and the
relay's client loop: the first at `c837be63`, the second from `3b0b48fc` to `8ca35606`. Both compared the code with their knowledge of RFC 9000, 9001, 9002, 9114
and 9297 and of the WebTransport draft, not with each clause of the texts.

## Verdict

**Yes: at `8ca35606` the built-in stack is safe enough to be the default, provided that its fuzzing reaches ten core-hours without a find.** At `3b0b48fc` it was not.
All findings below are fixed. In each run after the fixes that had a comparison, the stack did about as well as quic-go's server, or better.

The verdict does not count fuzzing hours: the review had 0.8 on `3b0b48fc` and 0.9 on `10ccdb50`, without a find. It does not cover the change of the default itself, or the deletion of quic-go's server.
Each review found severe defects within an hour, so more are likely.

The first review's verdict was no: it lacked the fuzzing, browsers against a relay, and runs of the new budgets with many honest clients.

## Findings of the second review

A run has one relay on one core, scripted clients on loopback, and another tenant with a track of 33 frames a second. "Gap" is that tenant's longest time
without a frame, and memory is the peak RSS. Each figure is of one run on a shared host. "Before" is `3b0b48fc`, and "after" `10ccdb50`.

| | Clients' behavior | Before | After | quic-go |
| --- | --- | --- | --- | --- |
| 12 | 20 anonymous sessions each hold 6 MB of empty HTTP/3 frames behind a gap, and then fill it | Gap of 2.2 s | 0.04 s; they are closed | 7.1 s, and 2 false ends |
| 13 | 80 anonymous sessions each send one datagram of 48 KB with one-byte fragments | Gap of 1.5 s; 127 MiB | 0.04 s; 28 MiB | 0.06 s; 34 MiB |
| 14 | A Go publisher has an outage of 2.3 s | Its broadcast restarts | No restart | None in the earlier test |
| 15 | 45 dials a second without credentials have a certificate of 15,000 names and a round trip of 1 s | 1,231 MiB, held by closed connections | 39 MiB; 40 with 3,700 names | 42 MiB with 3,700 names, near its limit |
| 16 | 400 connections without credentials each send 15 requests of 850 fields, and no SETTINGS | 570 MiB; frames 2.2 s late | 46 MiB; 0.03 s | 696 MiB; 1.2 s |
| 17 | Datagrams from another source have the destination ID of a waiting dial | They raise its anti-amplification limit | They are dropped (`FuzzListener`) | |
| 18 | Finding 15 in a protocol with SETUP; a recovered panic in `OpenEventStream` returns no error | By reading | Fixed; checked by reading | |

An earlier tester had reported 14. The new `FuzzListener` found 17 in its seeds. The existing fuzz tests found none of these, since they check correctness and not cost.

**Look for three kinds in each later change:** work for input that has accumulated, done in one step under the loop's lock (12, 13); input that is larger once it is parsed (15, 16);
and state that outlives its owner, and so every limit (1, 2, 11, 15).

Further runs after the fixes found nothing:

| Clients' behavior | Built-in | quic-go |
| --- | --- | --- |
| A viewer with 2,000 subscriptions has a stream window of 12 bytes | 87 MiB, 6% of the core (first review: 697 MiB, 88%) | 282 MiB, 31% (first review) |
| 20,000 forged Initial packets a second come from 1,000 ports | 0 of 21 other dials fail (first review: 6 of 17) | 9 of 17 (first review) |
| The same from 190 ports, with valid Retry tokens | 1 of 25 | 17 of 25 |
| 100 sessions send 15,000 packets a second of fragments, padded to avoid the overload surcharge | Frames 0.14 s late; 88 MiB | 4.4 s; 315 MiB |
| 20 sessions send 20,000 packets a second of fragments | Gap of 0.17 s | |
| Findings 1, 3, 6 and 11; floods of PING frames, key updates, empty streams, and streams in descending order | Gaps of at most 0.07 s; at most 163 MiB | |
| Findings 12 and 15 and the padded fragments, at a relay with two loops (`8ca35606`) | Gaps of at most 0.13 s | |

## Other implementations

The paths have 3% loss, 1% duplication, 1% reordering, and a new source port every 100 packets. Each client published to a relay and subscribed at it.

| Client | Transports | `3b0b48fc` | `10ccdb50` | `8ca35606` |
| --- | --- | --- | --- | --- |
| quic-go, moq-cli 0.14.10, aioquic | Raw QUIC and WebTransport | 1 of 1 each | 1 of 1 each | 1 of 1 each |
| `@moq/net` in Chromium, and in Firefox 157 | WebTransport | 1 of 1 each | 3 of 3 each | 1 of 1 each |

The Firefox run used Chromium's test with another launcher, which is not in the repository. Firefox 153 offers no WebTransport protocol, and has met only the echo server.

Ten drains under six tabs of Chromium with real video crashed 0 of 60 tabs at this stack (`3b0b48fc`). At `moq-relay`, at the same time on the same three cores, 3 crashed and 1 froze.

## Earlier access and transport bugs

The reproductions of all ten access bugs and all nine transport cases passed once at `3b0b48fc` and once at `10ccdb50`. They include the lost large publisher
(starts within 0.31 s, no false end) and the congested WebSocket (an end after 0.27 s), and up to 1,300 honest clients. Four access cases ran again at `8ca35606`, and passed.

## Runs that failed or do not count

- The first runs of 12 and 13 overlapped another job that took all cores (gaps of 1.0 and 3.7 s). Those of 16 completed no header, because the client interleaved its streams.
- So did one run of the padded fragments on two loops (frames 4.2 s late, with the relay at 32% of a core). Its repetition is in the table.
- quic-go refused the first client for 12, which lacked a transport parameter. One run of moq-cli lacked its binary, and two of 14 had wrong flags.

## Findings of the first review

| | Client's behavior | Before | After | quic-go |
| --- | --- | --- | --- | --- |
| 1 | Acknowledges all but the first frame of a stream | The send buffer grows without limit: 153 MiB after 20 s | 101 MiB | 96 MiB |
| 2 | Grants streams but no stream credit, or acknowledges no reset | Ended streams accumulate: 180 MB in a unit test | At most the stream limit | |
| 3 | Raises MAX_DATA by 1 with 30,000 blocked streams | 20 ms per packet in a unit test | 5,000 packets a second take 18% of the core | |
| 4 | Acknowledges an older skipped packet number | Accepted | Closed | |
| 5 | Sends PING frames and no ACK | One key is used beyond its AEAD limit | Closed | |
| 6 | Sends 5,000 packets a second of one-byte fragments | The other tenant has no frame for 10.9 s, and a false end | Gap of 0.11 s | 0.16 s |
| 7 | Sends consecutive requests | Data race in `Session.admitRequest` | None | |
| 8 | Has a TLS job that ends during the loop's handlers | Its next job waits for an unrelated event | No wait | |
| 9 | Causes a panic that recurs during the recovery | The process exits | The connection ends | |
| 10 | Sends 20,000 forged Initial packets a second from one port | 20 of 21 other dials fail | 0 of 17 | 0 of 21 |
| 11 | Grants no credit for the last 100 bytes of each group | Each stream keeps its whole frame: 641 MiB after 40 s | 100 MiB after 20 s | 102 MiB after 40 s |

The tests are `quic/greedy_client_test.go` (1, 2, 4, 5), `clientlisten/poll_request_test.go` (7), `quicloop/wake_up_test.go` (8),
`quicloop/loop_test.go` (9), `quicloop/listener_test.go` (10) and `quic/client_profile_test.go` (6, 11).
Fuzzing then found that a reordered ACK disabled the limit of received packet ranges (fixed in `67625fef`).

That review also closed the risks that were known before: allocation by high stream IDs and offsets, optimistic acknowledgements, the lack of a standard
congestion controller, TLS in the loop, a scan for unknown IDs, and linkable IDs. In its runs, 1,000 announce requests that exclude a transit relay
caused false ends on both stacks, through the client loop's output schedule, and the setup of the lost large publisher timed out once.

## Open

All are by reading, and none blocks the default.

- A client chooses its loop with the first byte of its connection ID, while admission looks at the CPU time of the whole process. Hostile clients can thus all load one loop. On one core, that is the peers' loop too.
- The work budget charges for input only. Loss detection and retransmission of many tiny frames are free, within one turn of 54 datagrams per iteration.
- A client can send the private transport parameter for routine packets. Its only effect is one byte of padding in some packets.
- Validated senders whose addresses collide in a table of 512 share a budget of failed dials.
- A panic in a publisher's input closes that session, and the relay continues with whatever the step had changed in the table. A panic in the media loop or in a TLS job ends the process.
- The stack sends no DATA_BLOCKED, STREAM_DATA_BLOCKED or STREAMS_BLOCKED, ignores a client's stateless reset, answers no token with INVALID_TOKEN,
  discards the reliable part of a client's RESET_STREAM_AT, and does not validate QPACK instructions. None of these has a known effect on another client.

## Not covered

Safari, real networks and network cards, IPv6, fairness to other traffic, the media driver, and the handlers of datagrams and of protocols with SETUP, which did not exist yet.
The relay's whole test suite was not run on this stack by either review.

## Fuzzing of the default server

The eleven targets ran for 19 core-hours on `f14a7713`, 16 of them after the last stop. No input failed.
Six slices stopped while other work starved the machine. Four left an input that passed 20 replays. Two stopped within their existing corpus, which later slices of both targets replayed without a failure.
The server had become the default before those hours were complete. Three later changes, of 19 lines in all, were not fuzzed.
