# A reconnect herd

`go run ./bench herd`: the relay has one core, a tenant publishes 40,000 names at it, and each client of the herd views one frame a second. Other work kept the
32-core virtual machine at a load average of 40 to 500, and one binary's times varied by a factor of two, so only large differences below mean anything.

## Problem

The release accepted every handshake at once. Thousands of them shared the core, each finished after its client's 3 s timeout, and each client
began again within a second. Publishers' pings and peers' heartbeats waited in the same run queue. A Go client does not ask for the whole
table: `Subscribe` watches one name. The release did scan the table for that watcher, which the new core does not.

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
