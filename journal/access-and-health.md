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
