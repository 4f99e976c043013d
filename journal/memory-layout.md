# Memory layout, and the roofline of a storm

600 relays share the caches of 32 cores, so each wake-up finds its data in main memory. The cost of a name is therefore its cache misses, at 100 to 300 ns each in a virtual machine.

## The table

| Layout | Cold table of 40,000 names on 600 relays (two tiers, one run) |
| --- | --- |
| Go maps of strings and IDs, one object per publication | 22 s and 431 core-seconds, with false ends |
| An index with linear probing, names in an arena, sorted member lists, publications of 64 bytes in pages | 6.6 s and 153 core-seconds |

## The roofline

32 cores give 32 core-milliseconds per millisecond. The steady state of relays and lab takes 10 to 13 of those cores, somewhat less while a storm batches their wake-ups.

| Workload | Events | Goal | CPU time that the goal leaves per event, lab included | Measured before the changes below |
| --- | --- | --- | --- | --- |
| 5,000 ends | 3 million | 1.8 × 175 ms | About 2 µs | 2.3 µs |
| 5,000 starts beside 5,000 ends | 3 million of each | 3 × 175 ms | About 3.5 µs for the pair | 10 µs |
| Cold table | 24 million | 1.5 s | About 1.5 µs | 6 to 7 µs |

A start is parsed, hashed, checked, stored in fresh memory, encoded for the children and for the observer, and encrypted and decrypted twice. Its bytes cross the kernel three times. The profile
of the cold table is flat: 23% storing claims, of which half are page faults, 16% system calls, 10% quic-go towards the observer, 7% reviews and 7% the Go scheduler. The lab adds a third to that.
Page faults, system calls and quic-go alone exceed the 1.5 µs. The last two goals are thus out of reach for 600 processes with real client sessions on 32 cores, and the first is within reach.

## Changes for the ends

Shares are of the relays' samples in the first 330 ms of a storm at 600 relays, one profile each.

| Change | Before | After |
| --- | --- | --- |
| Loops of plain loads ahead of the member lists, the origins and their bit sets; pages as slices | 26.8% (`ApplyLiveSets`) | 17.5% |
| A duplicate version is recognized without reading its set, and a small log keeps its memory | 9.9% (`readVersion`) | 6.0% |
| The messages for ends that a live set has delivered wait 3 s instead of 1 s | 12 to 15% of the 1.8 s after a storm with starts | Outside that time |

## No gain

These ran on 225 relays and 12 cores, which is the same load per core. Figures are the mean p99 of three storms in one run; two runs without a change gave 287 and 301 ms.

| Attempt | Result |
| --- | --- |
| No flush of a storm outside its trees | 273 ms. Not kept: an end would wait for a heartbeat when a gateway dies. |
| At most one write to a watcher per 15 ms | 286 ms |
| Applying a storm before forwarding it | 283 ms. Forwarding first matters only under [overload](overload.md). |
| 3 ms of sleep after each large input, to batch more | 279 ms, with a worse median |
| A pacer target of 40 ms | 280 ms |
| Relays at nice 3; at nice 0; each pinned to a core | 290; 355; 296 ms |
| Huge pages for the heap (one storm per run) | 354 and 333 ms against 326 and 312, and 15% more CPU time for the cold table |
