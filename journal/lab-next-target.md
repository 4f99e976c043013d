# The next target: 2,000 relays and 250,000 broadcasts

`production-2000` has 1,000 starts and 1,000 ends a second, and a storm of 42,500 ends. The broadcasts are about Twitch's reported peak, and the storm is the 17% of its connections
that Discord once lost together. The relays and the churn are assumptions. As in `production`, half of the relays are v1, and subscribers are sampled.

## What 32 cores hold

A fraction scales the relays, the names, the churn and the storm, so the work grows with its square. The seed is 3601. Other work ran at a lower priority,
and where it was measured, the virtual machine lost 30% of its time to other tenants and had under 10% idle.

| Fraction | Relays | Late starts in each run | Storm p99, ms |
| --- | --- | --- | --- |
| 15% | 300 | 0 | 830 |
| 20% | 400 | 17,945; 0; 69,056 with events issued late | 1,771; 1,170; 2,068 |
| 25% | 500 | 18,583; 622,412 | 1,779; 2,204 |

No run had a false end or a stale name. A wrong guess: that starts were held back beside idle cores, since the lab and its relays used only 12 to 15. They had got no more.

## The question for several machines

What is the first limit of the full size? A quarter of it, which is a sixteenth of the work, takes 15 cores. The full size needs about 240, so only a cluster can show
whether a limit of the design comes before that of the CPU time.

## 32 hosts of 8 cores

| | First run, seed 3601 | `8ff1cb0e`, seed 3611 |
| --- | --- | --- |
| Time lost to other tenants | 55% on three hosts | 1% |
| Cold table, s | 78 | 14.6 |
| Steady starts, p50 and p99, ms | 1,032; 13,276 | 208; 1,415 |
| Steady ends, ms | 281; 1,468 | 178; 553 |
| Storm, ms, over a floor of about 180 | 763; 3,642 | 634; 2,578 |
| Late starts | 15,622,574 | 1,652,660 of 39 million |
| False ends | 524,992 | 3,352, all after the storm |
| Stale | 202,009 | 0 |

Both failed. A run at 75% lost a host to the provider, and has no verdict.

**The first limit is the hosts' CPU time, and it shows first as late starts**, since a late relay pauses its bulk work. In the second run the relays took 120 steady cores and 142 from the storm on,
the lab about 50, and the tunnels between the hosts 18. After the storm a host was 89% busy, with 62 runnable threads. No relay took more than 0.2 cores or 167 MiB, so a relay on a machine of its own is far from a limit.

| Profile of 12 relays | Share |
| --- | --- |
| System calls | 18% |
| Packets in and out, without those | 12% |
| Reading claims; writing claims | 9%; 8% |
| Reading control messages; applying live sets | 9%; 9% |
| Reviewing origins | 9% |
| Writing control messages, of which stamps | 7%; 4% |
| Media | 3% |

Stamps are not the limit, so the design for cheaper stamps was not built. The profile has no single large item.
