# Loss in storms

## Problem

Links between regions lose 1% of their packets, and a loss blocks a stream for a round trip. The guess was that this, idle windows and pacing would set a storm's p99 once the host was no longer saturated.

## At 1% the guess was wrong

`uneven-storm` with 36 relays in 12 regions and no silent publishers, on 8 cores, at cd6d6e41. The floor is 172 ms. Cells are the p99 in ms for the seeds 5203 and 5204.

| | 1% loss | No loss |
| --- | --- | --- |
| 5,000 ends | 183, 187 | 182, 185 |
| Starts beside ends | 245, 253 | 286, 283 |

The starts' excess was not in the transport. After the changes to the pause of bulk work and to the loop, they took 190 to 198 ms with loss.

With 600 relays, counters showed that 99.8% of the urgent packets between regions had [a copy](congestion-control.md). Of 1,491 losses, 9 needed a retransmission.
No window and no pacer held back a packet, to a peer or to a client. In `production` the two storms needed 3 and 7 retransmissions, and a window blocked once.

## At 5% it holds

One packet of 400 is then lost with its copy. Starts suffer more than ends, probably because an end also arrives by other paths.

| Option | Outcome |
| --- | --- |
| Earlier loss detection | Nothing to gain: a gap is acknowledged at once, and the next packet and its copy meet the reordering threshold. The round trip is the cost. |
| Parity packets | Not built: the receiver must decode them, so they do not help towards 0.3 and 0.4. |
| A second copy from 0.5% loss | See the table. At 1% it gains about 2%, within the noise, for 25% more packets in that mesh. |
| **A second copy from 2% loss** (34ff9a9e) | The same rule, without that cost on most links of 1% |

The same 36 relays, side by side, with the seeds 5203 to 5205 and the threshold of 0.5%. Each link's loss is from 0 to twice the mean.

| p99, ms | One copy | A second copy |
| --- | --- | --- |
| 1%: starts beside ends | 190, 196, 198 | 184, 197, 194 |
| 5%: starts beside ends | 379, 313, 365 | 269, 229, 309 |
| 5%: 5,000 ends | 217, 201, 241 | 195, 190, 220 |

The final rule, at 5% with the seeds 6201 to 6204, took the starts from 448, 367, 348 and 317 ms to 407, 276, 264 and 228, and the ends from 235, 213, 221 and 214 to 202, 213, 206 and 215.
Meshes with relays of 0.3 and of 0.4 passed at that loss, in one run each.

**The first version harmed a link that was lossy and nearly full.** It stopped while the last round trip showed a queue, and so refilled that queue whenever it had drained. These are writes of 50 KB/s
in virtual time, at a round trip of 200 ms and 5% loss. A write is late if it takes 20 ms more than the delay. Medians of 3 seeds, and of 20 for the last row.

| Late writes | 1,000 Mbit/s | 1.1 Mbit/s, with a queue of 100 ms |
| --- | --- | --- |
| One copy | 5.2% | 4.0% |
| A second copy while there is no queue | 0 | 41% |
| **A queue pauses it for a minute** | 0 | 5.0% |

A full link with a queue below 20 ms shows no delay, and drops mostly copies. It then gets 3.5 times the payload instead of 2.3, and at most 1.5% of the writes were late instead of 4 to 7%.

## What remains

- A flight above 40 KiB has no second copy, since three copies of a larger one overflow a link that has just been capped at 10 Mbit/s. Storms that are sent at once therefore gain little.
  With their two storms 3 s apart, `peak-loss` and `peak-link-capped` passed one run each, with starts at 3.7 and 3.8 times the floor. `production` had 3.7 too, so loss is not what limits them.
- The copies leave back to back. The emulator's losses are independent, and a real network's often are not.
