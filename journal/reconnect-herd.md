# A reconnect herd

`go run ./bench herd`: the relay has one core, a tenant publishes 40,000 names at it, and each client of the herd views one frame a second. Other work kept the
32-core virtual machine at a load average of 40 to 500, and one binary's times varied by a factor of two, so only large differences below mean anything.

## Problem

The release accepts every handshake at once, and publishers' pings and peers' heartbeats wait in the same run queue as thousands of them. Under 10,000
clients its core was full: 37% TLS, 26% garbage collection, 13% retransmissions. It served 681 in 10 s, 5,666 dials timed out, and the tenant's slowest start
and end took 8.2 and 5.9 s. Under 3,333 on a quiet machine it served 3,117, with a slowest start of 2.2 s. Both runs had today's Go client, which
probes half as often; neither showed the restarts of the original report.

A wrong guess: the Go client does not ask for the whole table, since `Subscribe` watches one name. The release's table scan for that watcher was not prominent in the profile.

## Admission

A fixed rate or a fixed concurrency fits one machine and one load. Instead, token buckets fill at a share of the cores and all CPU time of the process
drains them. Handshakes then get what established sessions leave, and admission stops when those alone reach the share.

| Step, each on top of the last | Of 3,333: served in 10 s; Dial failed | Of 10,000 |
| --- | --- | --- |
| The bucket in quic-go's `ConnContext`, a yield between handshakes, any scheduling delay of 20 ms refuses | 1,873; 48 | |
| An idle client probes once a second instead of twice, and stream credit returns in batches | 2,450; 213 | |
| The collector's target is 200% instead of 50%, which now applies from 512 sessions | 2,637; 0 | |
| Only 500 ms of scheduling delay refuses, since each frame for all viewers caused one; no growth of the retry delay for 6 s | 2,980 to 3,207; 126 to 353 | |
| A burst of 0.3 s, and a yield at each fourth refusal | 2,066 to 3,146; 0 to 1,267 | 2,576 served after 30 s |
| Refusals are written as the socket is read | 3,111 to 3,300; 0 | 2,630, as Dial gave up after 15 s |
| Each refusal names a time to return | 3,327 to 3,333; 0 | 6,253 |

- quic-go queues 1,024 packets of new connections, 4 refusals and 8 Retry packets, and drops the rest. Clients retransmit in step, so many got no answer in 3 s
  while the relay was half idle. It also refuses each of a ClientHello's two packets separately, and may admit the second after refusing the first.
- Holding handshakes in a queue for seconds was rejected by reasoning: the wait becomes the client's first round-trip sample, and delays its detection of a silent relay.
- With a share of 90% alone, the relay reached 6,000 sessions and then collapsed once in a run of 50 s: a collection delayed the acknowledgements, 16% of the CPU time went to
  retransmissions, and the socket dropped 17,000 packets. The herd had two cores in that run, and may have stalled first. The tenant kept its promises. Hence a second, slower bucket.
- With that bucket at 75%, a quiet machine reached 8,800 sessions. Most then timed out once, and the tenant's slowest start was 2.7 s. A collection's work grows
  with the sessions and not with their CPU use, so the share is now 85% less 5% per 1,000 sessions per core.

## Result

The load average was 11 to 20.

| Herd | Its cores | Served | Tenant's restarts; slowest start or end |
| --- | --- | --- | --- |
| 3,333, three runs | 2 | All, in 7.1, 8.0 and 9.9 s | 0; 0.2 s |
| 3,333 over WebTransport, before the reserve per session | 2 | All, in 7.2 s | 0; 0.9 s |
| 10,000 for 60 s | 6 | 3,225 in 10 s; 5,482 at the end, and none lost | 0; 1.3 s |
| 10,000 for 60 s, two runs | 2 | 6,133 and 6,199, of which 4,607 and 6,168 at the end; 306 and 1,045 dials failed | 0; 2.0 s |

On two cores the herd's own process is probably the cause of the losses: one of its collections takes 2 s of CPU time. The relay's take 0.5 to 1 s at 5,500 sessions.
With other work on all cores, earlier versions needed 10 to 12 s for 3,333.

A served client costs 100 to 150 µs a second, nearly all in quic-go and the kernel, so the second half of a herd gets in more slowly than the first.

Later runs shed 2 to 12 of the 3,333 viewers, whose frames had used a sixth of the core while they waited. Shedding now needs four times the competing
cost, about half of a core, and three runs served all in 8.5, 9.6 and 9.7 s at a load average of 28. Over WebTransport the same herd needed 14 and 18 s.

## The margin

That margin is thin. These are alternating runs on 8 cores, at load averages of 30 to 190, and the time is that of the last client's first frame.

| Build | Runs | Median | Range | Runs above 10 s |
| --- | --- | --- | --- | --- |
| Before the [stream gate](client-limits.md) | 8 | 8.8 s | 7.0 to 9.9 s | 0 |
| With it | 14 | 9.5 s | 7.4 to 11.6 s | 5 |
| That, with the gate disabled | 2 | | 7.0 and 9.0 s | 0 |
| With the gate, and the socket's reader taking a fixed 64 packets per round | 2 | | 10.3 and 11.7 s | 2 |
| With the gate, a share of 97% instead of 90%, and a second burst of 2.75 s | 8 | 9.9 s | 7.5 to 11.9 s | 4 |

The gate is the only difference that the profiles show: 3% of the CPU time while handshakes dominate, and 6% once most clients are served. The last clients get
only what the others leave, about a third of the core, so that cost counts about twice. The gate stays, since any packet can open thousands of streams.
The higher share was not kept.

One run with 10,000 clients for 30 s had no restart, and a slowest start and end of 1.1 s. 5,838 clients got a frame, but only 4,300 in the last 3 s. The cause of that loss was not traced.

On a machine without other load, the final code served the 3,333 in 5.5, 9.5 and 9.8 s. With 10,000 clients, all that got a frame still did at the end, in three runs.
With 2,000 viewers of 3 Mbit/s the tenant had no restart, its slowest start took 1.15 s, and 282 to 354 viewers were fully served.
