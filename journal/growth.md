# Growth, restarts and bytes per end

Only `production` had been measured, so nobody knew at which size one machine stops keeping the promises, how long a restarted
relay takes, or what an end costs on a link. [bench/README.md](../bench/README.md) has the methods. Every run below had a virtual
machine of 32 AMD EPYC cores and 125 GiB to itself. Times are in ms.

## Growth

One row per run of `go run ./bench growth`. "Ends" and "Starts" are a storm's p99, and the cores are those of the relays and of the lab.

| Commit | Size | v1 | Cold | Ends | Starts | Steady cores | RSS, MiB | Check |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f9a911a | 60x400000 | 0% | 4,827 | 320 | 960 | 3.1 + 1.4 | 112 | Passed |
| | hub-100 | 0% | 1,987 | 211 | 447 | 1.6 + 1.1 | 27.7 | Passed |
| | 1000x40000 | 0% | | | | | | No preload in 90 s |
| dd9efb6 | production | 50% | 6,305 | 686 | 1,573 | 23.5 + 5.0 | 33.6 | Passed |
| | production | 0% | 4,747 | 572 | 1,218 | 20.6 + 4.9 | 33.4 | Passed |
| | 1000x40000 | 0% | 18,864 | 1,629 | 3,938 | 28.6 + 3.9 | 34.8 | 797,667 restarts, 11.8 million missing, 50,444 stale, 48 invalid |
| 337259f | production | 50% | 4,446 | 603 | 1,202 | 20.3 + 4.7 | 34.0 | Passed |
| | production | 0% | 3,923 | 564 | 1,193 | 18.8 + 4.6 | 33.7 | Passed |
| | 800x40000 | 50% | 6,848 | 887 | 1,865 | 25.4 + 4.5 | 34.3 | Passed |
| | 800x40000 | 0% | 4,500 | 746 | 1,786 | 24.0 + 4.7 | 34.1 | Passed |
| | 1000x40000 | 0% | 13,287 | 1,584 | 4,237 | 27.9 + 4.0 | 35.2 | 1,367,618 restarts, 17.2 million missing, 153,396 stale |
| | production-1000 | 0% | | | | | | No preload in 90 s |
| | 60x400000 | 50% | 4,482 | 483 | 870 | 2.6 + 1.2 | 112 | Passed |
| | hub-100 | 50% | 2,487 | 309 | 637 | 1.4 + 0.9 | 27.7 | Passed |
| 6fcb7a9 | 300x120000 | 0% | 7,495 | 598 | 1,668 | 11.9 + 3.4 | 48.1 | Passed |
| | 600x120000 | 0% | 13,134 | 1,712 | 5,787 | 22.1 + 5.0 | 48.2 | 291,719 restarts, 6.9 million missing, 19,532 stale, 7 invalid |
| | 1000x4000 | 0% | 2,732 | 616 | 1,196 | 27.5 + 4.4 | 26.9 | Passed |
| | 1000x40000 | 50% | | | | | | No preload in 90 s |
| | 1000x40000 | 0% | 13,590 | 1,398 | 6,199 | 28.6 + 4.0 | 35.5 | 1,154,088 restarts, 12.3 million missing, 27,190 stale, 38 invalid |

`docs/growth.csv` at commit 0556bc2 has the runs of the release. Those at 0fadb8e are in its history, and its rows `600x40000` then were the runs of the next section, which is the same
trace. 800 relays failed there at 50% v1, after passing at 337259f; with one run each, that shows the edge and not a regression.

The bound on one machine is steady CPU time. A relay takes 0.028 to 0.04 cores at 40,000 names, so 1,000 of them and the lab use all 32 before any storm,
even with 4,000 names. Processes that only send heartbeats and forward the churn over quic-go need 11 cores at 600 relays
([steady-cpu.md](steady-cpu.md#the-bound)), which is about 18 at 1,000. On the other 14, the 120 million deliveries of `production-1000`'s cold table
would take about 40 s at the 5 µs each that 600 relays need. That is an extrapolation, and it explains slowness only: the restarts and stale
broadcasts under that overload are broken promises. Names are cheap by comparison: 230 bytes each, and 400,000 of them pass on 60 relays.

## Against the baseline

`production`, in the order of the runs. Each build ran its own lab, so the lab's savings count too. The virtual machine's cores waited
for their host for 3 to 8% of their time in these runs. Each failure's first restart was in the preload.

| Build | v1 | Cold | Ends | Ends beside starts | Starts | Steady cores | RSS, MiB | Check |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 50% | 10,555 | 1,111 | 1,372 | 2,501 | 20.7 + 5.4 | 33.5 | 22,520 restarts |
| | 0% | 5,694 | 798 | 1,213 | 1,689 | 19.8 + 6.0 | 33.3 | 66 restarts |
| 0fadb8e | 50% | 5,637 | 793 | 1,147 | 1,500 | 21.6 + 4.5 | 34.5 | Passed |
| | 0% | 4,657 | 699 | 1,040 | 1,394 | 20.6 + 4.5 | 34.1 | Passed |
| baseline | 50% | 7,390 | 930 | 1,287 | 2,074 | 21.1 + 5.9 | 33.5 | 420 restarts |
| | 0% | 6,343 | 791 | 1,362 | 1,770 | 19.8 + 5.8 | 33.2 | 574 restarts |
| 0fadb8e | 50% | 5,675 | 792 | 1,384 | 1,770 | 22.1 + 4.6 | 34.5 | Passed |
| | 0% | 4,652 | 695 | 1,092 | 1,384 | 20.4 + 4.6 | 34.1 | Passed |
| baseline | 50% | 7,427 | 987 | 1,376 | 2,186 | 21.2 + 5.9 | 33.5 | 15 restarts |
| | 0% | 6,194 | 822 | 1,314 | 1,758 | 19.6 + 5.8 | 33.1 | Passed |
| 0fadb8e | 50% | 5,898 | 832 | 1,157 | 1,512 | 21.9 + 4.3 | 34.3 | Passed |
| | 0% | 4,658 | 580 | 998 | 1,250 | 19.6 + 4.6 | 34.1 | Passed |

Storms and the cold table are 13 to 31% shorter. The relays' steady CPU time is 3 to 4% higher, and their RSS 0.9 MiB.

## A restarted relay

`go run ./bench restart`: from the process's start, as median (minimum-maximum) over the restarts of one run. At f9a911a a run had four
restarts and two of gateways, which are both given; later ones have five and three. A run marked * polled the relay for the breakdown.

| Commit | Graph | 50% v1 | Its gateways | All v2 | Its gateways | Check |
| --- | --- | --- | --- | --- | --- | --- |
| f9a911a | 16 relays, no delay | 149 (132-157) | | 153 (131-182) | | Passed |
| | The same * | 132 (123-165) | | 137 (122-158) | | Passed |
| | 600 relays | 770 (520-824) | 807; 1,293 | 492 (397-873) | 663; 1,261 | Passed |
| | The same * | 969 (704-1,008) | 971; 1,963 | 571 (473-920) | 824; 1,274 | 50%: 4,725 restarts, the first in the preload |
| 337259f | 600 relays | 764 (607-1,043) | 1,417 (801-1,676) | 729 (570-856) | 882 (545-1,202) | 50%: 20 restarts, the first in the preload |
| 6fcb7a9 | 120 relays | 446 (407-539) | 595 (466-671) | 400 (399-480) | 532 (382-694) | Passed |
| | The same * | 411 (394-465) | 566 (391-629) | 423 (412-505) | 499 (388-604) | Passed |
| 0fadb8e | 120 relays | 415 (402-447) | 591 (443-643) | 417 (411-426) | 560 (438-622) | Passed |
| | 600 relays | 892 (600-1,137) | 1,748 (912-1,818) | 750 (639-788) | 964 (750-1,136) | 50%: 352 restarts, the first in the preload |

Medians of the marked all-v2 runs, without the gateways:

| Step complete | 16 relays, no delay | 120 relays | 600 relays |
| --- | --- | --- | --- |
| The process answers | 16 | 20 | 34 |
| All handshakes | 28 | 33 | 55 |
| The table has all names | 110 | 101 | 239 |
| All are proven | 117 | 430 | 575 |
| The observer has all | 137 | 423 | 571 |

The poll's interval and answer time make "proven" a few milliseconds late. The relay's own work takes 0.14 s, and the rest is the round trip
for a proof from after its start, which promise 1 requires. The floor's p99 is 179 ms one way, so that round trip alone exceeds the
target of 0.25 s; 120 relays come within about 60 ms of it. With 600 relays on the one machine, the same steps take two to three times as
long, except for the round trip. A gateway also waits 170 to 370 ms for the handshakes to other regions.

## Bytes per end

`relaymesh lab run storm-bytes --set topology.v1_share=SHARE` counts the bytes of the announce and control streams in 6 s with 5,000 ends, and
in the 6 s before. The figures are means over the 3,142 directed links. An end crosses about half of them. All runs passed their check.

| Commit | v1 | Idle | Storm | Per end and directed link |
| --- | --- | --- | --- | --- |
| dd9efb6 | 100% | 33,751 | 182,828 | 29.8 |
| dd9efb6 | 0% | 31,776 | 43,681 | 2.4 |
| 337259f | 0% | 33,377 | 42,521 | 1.8; the median link 0.9 |
| 0fadb8e | 0% | 32,634 | 40,392 | 1.6 |
| 0aa721c | 0% | 31,748 | 40,226 | 1.7 |
| 22dd802 | 0% | 33,156 | 38,883 | 1.1; two later runs 1.5 and 2.0 |
| bc5500f | 0% | 33,786 | 42,491 | 1.7; two more runs 1.6 and 2.2 |

The target of 2 bytes is met per directed link. Per end that crosses a link it is about twice that, and missed.
At 337259f the median v2 link carried the storm in 23 messages, but a tenth of the links took 673 to 7,025, and they decide the mean. The cause was not analysed.
On 96 relays, on a machine with other load, the most was 77 messages and the mean 0.6 bytes. The idle traffic is proofs and
heartbeats: 5.4 kB/s per link at 600 relays and 0.85 at 96.

## One machine at different times

`production` on 32 virtual cores, p99 of 5,000 ends in ms. Within a row the builds alternated. The machine's speed changes more than the builds differ.

| Machine | Build | 50% v1 | All v2 |
| --- | --- | --- | --- |
| First, earlier | 0aa721c; `baseline` | 556, 512, 512; median 618 | 536, 449, 514; median 627 |
| First, three hours later | 05c7ba5; `baseline`, which failed 5 of these 6 runs with restarts | 616, 1,246, 1,048; 983, 1,053, 904 | 613, 945, 767; 1,116, 844, 1,051 |
| Second | 0aa721c; 05c7ba5 | 794, 881, 708; 778, 786, 703 | 839, 628, 637; 656, 618, 572 |
| Third | b53d473; bc5500f | 550, 503, 631; 476, 546, 654 | |
| Third, 45 minutes earlier | bc5500f, which failed the first run of each | 1,409, 1,346 | 936, 845 |

In that slow period one `bench restart` of 05c7ba5 failed its check, with 6,848 restarts in the preload.
