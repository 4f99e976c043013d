# The project's QUIC for untrusted clients

## Problem

A study of 7e914c8 put the cost per viewer at 8 to 12 times the roofline, with 52 to 58% of it inside quic-go. Tuning around quic-go (batched system calls,
no stream gate, non-blocking writes, no garbage collection) gained at most 20%, and the peers' QUIC 2 to 3 times. But that stack trusted its peer:
two frames allocated 396 MiB, it skipped no packet numbers, started with a window of 550 KiB, ignored loss below 20%, ran TLS on the loop, and had linkable connection IDs.
It also had no WebTransport. [docs/client-transport.md](../docs/client-transport.md) describes the result.

## Decisions

| Question | Chosen | Others |
| --- | --- | --- |
| Connection IDs | A four-round Feistel network over a serial and a sequence number: no table of IDs, and nothing to remove. 8 bytes, as in 7e914c8, so that resets work across an upgrade. | One AES block needs 17 bytes with the shard. A map of random IDs needs a callback for each new and retired ID. Neither was built. |
| TLS off the loop | A job that the caller runs, made only for a whole TLS message | Only the ClientHello as a job: each call of package tls waits for its goroutine, so the last flight would still stall the loop. |
| Congestion control | NewReno with quic-go's window and reduction | By the formula for random loss, the RFC's factor of 0.5 carries 27% less: 2.3 against 3.2 Mbit/s at 1% and 50 ms. Not measured. |
| A new address | Data waits for the validation | Sending at once, up to the amplification limit, gains nothing for a viewer, whose packets have 40 bytes. |
| WebTransport streams | Plain QUIC streams after their header, with a codec for error codes | A wrapper per stream costs an allocation and a call for all data. |
| A client's WT_SESSION_GONE | Ignored until the capsule arrives, for at most 1 s | Reporting the reset would hide the session's close code from the stream's reader. |
| Expensive packets | A budget of counted work | Measured time charges a preemption to an innocent client. Closing the connection punishes an honest one on a bad path. |

## Cost

`BenchmarkFanOut` and `bench edge small video` on a quiet AMD EPYC virtual machine, three alternating runs, in µs per viewer and frame:

| | Without prefetch | With prefetch (5c8543f1, removed) |
| --- | --- | --- |
| Stack: a small frame and its ACK | 3.2, 2.9, 3.2 | 1.6, 2.7, 2.0 |
| Stack: 9 packets and one ACK | 9.4, 8.7, 10.2 | 7.3, 10.6, 8.5 |
| Relay, `small`, raw QUIC | 25.2, 24.8, 28.7 | 25.4, 28.9, 29.4 |
| Relay, `small`, WebTransport | 27.3, 24.2, 31.3 | 29.6, 28.4, 27.4 |
| Relay, `video`, raw QUIC | 78.6, 63.7, 75.4 | 67.2, 70.1, 72.8 |
| Relay, `video`, WebTransport | 77.3, 71.3, 80.1 | 69.8, 67.5, 75.2 |

- Encryption alone takes 0.4 µs for one full packet and 3.4 for nine. The rest is mostly cache misses: one AES block of header protection is the largest entry of the profile.
- The guess that overlapping those misses would show in the relay was wrong. It needs assembly code, so it was removed. Try it again when the rest of the relay costs less.
- In a profile of the relay the stack takes a third, system calls 31 to 45%, and media 11 to 23%.
- Building packets in the caller's buffer and `QueueShared` did not change the time of `BenchmarkFanOut` (one run on a busy machine). They save a copy of the data in flight per viewer.
- A stream's first packet was one byte shorter than the next, which split each burst into two segmented messages. It is now padded.
- quic-go acknowledges every second packet, and 0.67 has no ACK_FREQUENCY, so that extension was not built.

## Advisories of other implementations

They were found by a search of issue trackers, so the list may be incomplete.

| Advisory | Kind | Here |
| --- | --- | --- |
| quic-go CVE-2023-49295 | PATH_RESPONSE frames queue up | One is kept. |
| quic-go CVE-2024-22189 | RETIRE_CONNECTION_ID frames queue up | **Partly applied:** lost frames returned to the queue beyond its limit. Fixed. |
| quic-go GHSA-47m2-4cr7-mhcw | HANDSHAKE_DONE before the handshake's end | No short packet is read before that. |
| quic-go CVE-2025-64702, CVE-2026-40898 | QPACK expands a header or a trailer | The decoded size is limited. Trailers are never decoded. |
| webtransport-go GHSA-g6x7-jq8p-6q9q, GHSA-g35j-m5xg-vh3q | A long close reason or unknown capsule is buffered | Under 4 KiB (`FuzzCapsules`) |
| webtransport-go GHSA-px4r-g4p3-hhqv | A close waits for credit | The connection closes after 1 s. |
| webtransport-go GHSA-2f2x-8mwp-p2gc | Closed streams stay in a map | The session has no such map. |
| quinn CVE-2026-31812 | A panic on transport parameters | `FuzzParameters` |
| quinn GHSA-vr26-jcq5-fjj8 | A panic on duplicate Initial packets after a Retry | `FuzzClientHandshake` has both, but no fuzz target covers the loop's queue of dials. |
| quiche CVE-2025-4820, CVE-2025-4821 | Optimistic ACKs, and ACKs of unsent packets | **The first applied.** Both close the connection. |

## What the checks found

| Check | Find |
| --- | --- |
| `FuzzClientFrames` | A PATH_CHALLENGE from a new address got four times its size. Lost retirements exceeded their limit. After two core-hours: a reordered ACK disabled the limit of received ranges for good. |
| `FuzzTransfer` | A migration stalled for 20 s: the challenge's backoff started from a probe timeout that the outage had inflated. |
| An independent model's review | A client that withheld one acknowledgement held 134 MB of sent data, and one without stream credit 180 MB of ended streams. A window that ended 100 bytes before the end of each group kept whole shared frames: 641 MiB in 40 s. Each MAX_DATA visited all blocked streams. Packets of 1-byte frames cost 0.3 ms each and stopped another tenant for 11 s. An old skipped number could be acknowledged, and a key be used without limit. |

All are fixed. The fuzzers missed the review's finds because their invariants bounded what a client sends, but neither what it makes the relay keep sending nor the time per packet.

Firefox dials from two sockets at once, which a test proxy must keep apart. Firefox 153 offers no WebTransport protocol, so it runs against an echo server on the same stack.

## Fuzzing so far

The ten targets had 15.0 core-hours on several commits, and 4.7 without a find on 67625fef, which fixes the last find: 2.9 of `FuzzClientFrames`, and 0.45 each of
`FuzzClientHandshake`, `FuzzSession` and `FuzzTransfer`. The required ten core-hours on one commit are still to be run.
On a starved host the fuzzer's watchdog reports hangs that do not reproduce. Skipped packet numbers are random, so replay a find with `-count 50`.
