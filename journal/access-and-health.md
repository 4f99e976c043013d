# Tokens, reports, the peer QUIC and browsers

## Tokens

An identity provider signs tokens for many services with one key, and 7e914c8 accepted them all.

| Question | Options | Choice |
| --- | --- | --- |
| A token has `aud`, and nothing is configured | Ignore it; refuse it | Refuse, as RFC 7519, 4.1.3 requires. The upstream verifier refuses that claim too. |
| An audience is configured, and a token has none | Accept; refuse | Refuse (RFC 8725, 3.9). `""` in the list accepts it, for a fleet that has both kinds. |
| A token has `iss`, and nothing is configured | Refuse; ignore | Ignore, as upstream does: the key already names the issuer. |
| A key in a set is unusable | Fail; skip | Skip and log (RFC 7517, 5). |
| A key's `scope` is invalid | Fail; skip | Fail. Skipping it at a reload would close a tenant's sessions for a typing error. |
| `publish: ["a"]` | One name; a prefix | A prefix. `rs/moq-auth/src/wire.rs` of moq-dev/moq at 286bb6b writes prefixes in that form. `moq auth` 0.14 wrote the same bytes for one name, so no reader can serve both. |

## The expiry of a public chain

The earliest date of all certificates in the file was the first idea. It would take a whole fleet out of service on the day on which a
cross-signed root expires, although clients build a path without it. The expiry is therefore that of the best path, which ends at a system root.

## Persistent congestion

Virtual time, one seed: the path is cut for 6 s, and a burst is queued at the start of the cut. Milliseconds from the repair until it has arrived:

| Round trip, ms | 50 KB, RFC 9002 | 50 KB, chosen | 350 KB, RFC 9002 | 350 KB, chosen |
| --- | --- | --- | --- | --- |
| 20 | 90 | 31 | 132 and 382 | 33 |
| 150 | 549 | 226 | 1,023 | 228 |
| 340 | 1,214 | 511 | 2,211 | 513 |
| 1,000 | 3,524 | 1,501 | 6,501 and 6,751 | 1,503 |

The RFC's window of two packets is commit f127b20. It breaks the promise of a start within 3 s, and in one bottleneck test a storm did not
finish for hours of virtual time. The chosen rule restores the windows of a new link, which a redial after 2 s would give anyway. Its times equal
those of 7e914c8. What it changes is media, the only unbounded traffic: after an outage its flight is 32 KiB instead of up to 24 MiB.

## Memory of the peer QUIC

Two frames with the highest stream IDs allocated 396 MiB, and four bytes at high offsets 32 MiB. Both together now take under 64 KiB.

| Option | Result |
| --- | --- |
| Drop packets that skip many streams | Rejected by reasoning: media streams that wait for the congestion window leave such gaps, and stamps would wait behind them. |
| Allocate skipped streams when they are accepted | Rejected by reasoning: the acceptor would allocate them all. |
| Allocate and accept a stream at its own first frame | Chosen. Streams are accepted in order of arrival. Two test fixtures had relied on the order of IDs. |

Data behind a gap is kept as fragments, which costs it one more copy.

## A dead 5-tuple

A relay behind a DNAT address was recreated with another IP address. Each dial of its peer refreshed the stale conntrack entry, so the link never returned.

| Option | Result |
| --- | --- |
| Always dial from a new port | Rejected by reasoning: a socket and a system call per link, and the peer no longer recognizes the dialer by its address. |
| Alternate between the ports | Rejected by reasoning: behind a firewall that allows only the listening port, half of all reconnections would be up to 5 s late. |
| Race both ports | Rejected by reasoning: both answer when a peer returns, and the listener takes the later session for a replacement. |
| Probe from a new port with a reserved QUIC version, and use that port after a timeout | Chosen. The peer keeps no state, and 7e914c8 answers. The name was back at the edge 1.8 s after its publisher, in three of three runs. |

## Chromium crashes at a drain

Six tabs play real video, and their edge is drained repeatedly. Two meshes ran at once on three busy cores, with Chromium 156.

| How the relay ends the session | Crashed tabs |
| --- | --- |
| Resets the streams, then sends the close capsule (7e914c8) | 11 of 36 |
| The same, 200 ms apart | 6 of 48 |
| Closes the QUIC connection | 0 of 36 and 0 of 48 |

An earlier study counted 42 of 96 for 7e914c8, and 7 of 96 for `moq-relay`. The guess that the order of resets and capsule matters was wrong.
A session with an `Origin` header now ends without a capsule, whatever the cause, so a page loses the close code. Other clients keep it.

## systemd

`Type=notify-reload` needs systemd 253, and Debian 12 has 252, so the unit names both types. An isolated relay reports its start as complete:
otherwise `systemctl start` would not return while its peers are down.

## Readiness

7e914c8 took two quiet ticks of a peer's announce stream for the end of its table, and gave up after 10 s. With 10,000 names at 250 kbit/s
it was ready with 43 to 69% of them. An earlier attempt waited while the table grew, and kept a complete relay out of service for 552 s under churn.

| Option | Result |
| --- | --- |
| A marker in the announce stream | Rejected by reasoning: a relay asks each parent for some origins only, at any time, so that stream has no end. |
| A report after the bindings of the live sets | Chosen. The sets list every name's ID, so the receiver counts what it lacks. Fixing that list at the report keeps churn from prolonging the wait. |
| A flag "I have the table" in that report | Not enough: relays that start together would wait for each other. |
| The distance to the nearest relay that awaits a table | Chosen. Without such a relay the distances count up to the hop limit in eight round trips. |

For the first relay of a fleet, a timeout or the first entry of the list would also make a relay ready that has restarted behind a partition.
It is ready alone only on facts: it is in its own list, and DNS or ICMP says that each other entry does not exist.

## One credential at many relays

The old rule allowed a credential as many names at a relay as the table had free, and claimed to leave 1/(N+1) of it. That holds only if the
relays fill in turns. One after the other, each halves the free room.

| Option | Result |
| --- | --- |
| A fixed share per relay | Rejected by reasoning: under 3,400 names per credential and relay at 600 relays, in an empty table. |
| That share per round trip of the mesh | Rejected by reasoning: a larger burst of starts would be late. |
| Counts per credential on the wire | Rejected by reasoning: they arrive no earlier than the names, so a simultaneous burst still passes. |
| A reserve for small shares, and recent large starts are refused afterwards if the table overflows | Chosen. The table can still be full for the time in which those ends spread. |

## The media window: three further attempts

Virtual time, five seeds, each change by itself. None was kept.

| Change | Lag on a new link of 1 s; limit 2 s | Announcement after a fall to 0.2 Mbit/s; limit 3 s | Media with 300 ms of jitter; limit 90% |
| --- | --- | --- | --- |
| A drain also needs a high smoothed round trip | 4.0 s | 4.3 s | 87% |
| An unused window covers one round trip instead of 0.5 s | 10.4 s | 3.6 s | 86% |
| Slow start quadruples the window | 2.3 s, but announcements wait 1.9 s behind media on a slow link | 4.3 s | 87% |

The lag on a new link now also follows persistent congestion, which restores the initial media window.
