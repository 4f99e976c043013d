# Review of the built-in client stack

This is a model's review. That model wrote none of the reviewed code. It read `internal/transport/{quic,webtransport,quicloop,udploop,clientlisten}`,
the clients' congestion controller and the relay's client loop at `c837be63`, and then the later changes. It compared them with its knowledge
of RFC 9000, 9001, 9002, 9114 and 9297 and of the WebTransport draft, not with each clause of their text.

## Verdict

**`client-stack = builtin` is not ready to be the default.** No proven blocking defect is open, but:

- The final code lacks the required ten core-hours of fuzzing. It had 1.2 at the time of the verdict.
  Minutes later, fuzzing found a defect that this review had missed: a reordered ACK disabled the limit of received packet ranges (fixed in `67625fef`).
- Firefox and aioquic have run only against an echo server on the same loops, not against a relay.
- CI ran the relay's and the fault tests only with quic-go.
- The fuzz tests found none of the eleven defects below. Their fixes add budgets that drop packets, and the review did not run those with many honest clients.

## Findings

All are fixed, and each fix was checked with the test or the run that showed the defect.

A run has one relay on one core, one scripted anonymous client on loopback, and another tenant with a track of 33 frames a second.
Each figure is of one run on a loaded host. Memory is the peak RSS.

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

Two kinds account for the six severe ones. Output that the application had finished with had no owner and no bound (1, 2, 11).
A loop handles its input in order of arrival, so one sender's expensive packets delay all others (3, 6, 10). Look for both in each later change.

## The risks that were known before

| Risk | State |
| --- | --- |
| High stream IDs and offsets allocate memory | Closed: streams and gaps are allocated on use, and the limits are 16 streams and 64 KiB before authentication |
| Optimistic acknowledgements | Closed, with finding 4 |
| No standard congestion controller | Closed: NewReno, reset on a new host. Its initial window of 32 packets and its reduction to 0.7 exceed RFC 9002's |
| TLS in the loop; a scan for unknown IDs; linkable IDs | Closed |
| A panic ends the relay | Closed for packets, timeouts and output, with finding 9. Open for the application's stream calls and the loop's handlers |

## Open

- While some client exhausts an endpoint's work budget, every connection's excess work is charged 100 times. By calculation, that limits an honest publisher of 20-byte groups to about 700 a second.
- Forged Initial packets from 1,000 ports fail 6 of 17 other dials (quic-go: 9 of 17). The limit is per address and port, not per host.
- A viewer with 2,000 subscriptions and a stream window of 12 bytes costs 697 MiB and 88% of a core within 25 s (quic-go: 282 MiB and 31%). With `max-memory-mib = 256`, only that viewer is closed.
- On one core, clients share the peers' loop.
- By reading: the stack sends no DATA_BLOCKED, STREAM_DATA_BLOCKED or STREAMS_BLOCKED, ignores a client's stateless reset, answers no token with INVALID_TOKEN,
  discards the reliable part of a client's RESET_STREAM_AT, and does not validate QPACK instructions. None of these has a known effect on another client.

## Earlier access and transport bugs

The reproductions of the ten access bugs, of malformed Initial packets and of the renewed key pass with this stack. Two failed on a loaded host:

- The setup of the lost large publisher timed out once.
- 1,000 announce requests that exclude a transit relay take 9 s of CPU time. On a shared core, that caused a false end in 4 of 4 runs, and in 1 of 3 with quic-go.
  `7af23a1` had none in a later comparison. Both stacks share the cause in the client loop's output schedule: each round began with a table scan, and a step of 500 µs left live output no turn.
  Live output also had no turns per session.

## Not covered

Safari, real networks and network cards, IPv6, hostile clients at a relay with several loops, fairness to other traffic, and the media driver.
