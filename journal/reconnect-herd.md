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
  retransmissions, and the socket dropped 17,000 packets. The herd had two cores in that run, and may have stalled first. The tenant kept its promises. Hence the second bucket, at 75%.

## Result

| Herd | Machine | Served | Tenant's restarts; slowest start or end |
| --- | --- | --- | --- |
| 3,333, three runs | Load 20 | All, in 6.1, 6.1 and 9.1 s | 0; 0.6 s |
| 3,333 over WebTransport | Load 20 | All, in 7.2 s | 0; 0.9 s |
| 3,333, two runs with a shorter burst in the second bucket | Load 25 and above | All in 8.8 s; 3,036 in 10 s | 0; 0.6 s |
| 10,000 for 55 s, with that burst | Load 20 to 25 | 3,043 in 10 s, 8,267 at the end | 0; 1.7 s |

A served client costs 100 to 150 µs a second, nearly all in quic-go and the kernel, so the second half of a herd gets in more slowly than the first.
