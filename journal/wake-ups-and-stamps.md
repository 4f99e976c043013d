# Wake-ups and stamps

## Problem

The steady load should be 0.4 times that of 7e914c8. **That was missed.** All timings are from a shared, loaded machine, so only counts and large differences are reliable.

With 600 relays and 40 events a second, a relay woke 138 times a second; events and ticks need 44. The profile was flat: about 17% quic-go, 15% scheduler and `epoll`,
13% stamps, 11% peer input and 9% peer output. Counters then showed 34 urgent stamp messages per relay and second without any fault, beside 21 heartbeats.
A wrong guess was that acknowledgements cost packets: only 0.4 a second travelled alone.

## Fewer urgent stamps

A model of the trees with random tick phases gave 36 messages for the measured 34. These are its messages per relay and second; the rule that was kept was not counted on real relays.

| After four links, a stamp is forwarded at once if | `regional` | `flat` | `deep` | Oldest stamp on `regional`, ms |
| --- | --- | --- | --- | --- |
| It is 1 to 1.5 s old, by its hops (before) | 36 | 16 | 91 | 1,605 to 1,675 |
| It would be 1.625 s old at the heartbeat | 12 | 1 | | 1,777 |
| That, or the link is a wide-area link | 7 | 27 | | 1,633 |
| It would be 1.375 s plus its round trip | 6 | 0 | 43 | 1,823 |
| **It would be 1.25 s plus its round trip** | 12 | 2 | 51 | 1,701 |

With the fixed limit, a recorded schedule on fast links had a false end. With 1.375 s, stamps on `deep` reach the age from which they are expedited.
Pings just before the heartbeat would make all stamps 220 ms younger. That was rejected, because it takes as much from the time in which an expiry must be delivered.

## Other changes

| Change | Result | Kept |
| --- | --- | --- |
| Dense arrays for stamps | `BenchmarkStampsOfATick`, alternating: 575, 632 and 771 ns per origin before; 252, 275 and 290 after | Yes |
| The goroutine that a timer or a socket wakes runs the iteration. | One goroutine switch less; not measured alone | Yes |
| `MADV_COLLAPSE` of the code | 0.97 times the CPU time, 1.3 MiB more RSS. The relay's own packages lie in the last, partial huge page. | No |
| Of code and constants | 1.01, 3.4 MiB more | No |
| Of the heap too | 0.89 against code alone; 0.96 against code and constants, in disturbed runs; another 3 MiB | No |
| At most one round per 8 ms under sustained churn | 600 events a second, 75 relays: 2.54 and 2.60 cores against 2.41 | No |

Huge pages ran on half of 90 relays, and then on the other half. Aligned ticks were rejected by reasoning: a stamp would wait a whole tick at each hop.
Not built: a second socket for heartbeats that is read only at other wake-ups. It would save 21 wake-ups a second, and needs kernel timestamps. [It has been built since.](routine-packets.md)

With the name log, 75 relays on four cores took 2.27 and 2.29 cores, or 1.80 and 1.70 with `client-stack = "builtin"`. 7e914c8 took 2.06 and 2.10 in alternating runs.

## Overload

120 relays on two cores had 527,055 and 66,794 stale names before these changes. In the first run the steady load alone took 1.85 cores, so pauses of bulk work freed nothing.
With these changes, the name log and the built-in client stack, that workload took 1.2 cores. Seven of nine runs passed, and the others had 2 and 9 stale names, 0.4 s late. The default stack was not run again.

A cold start of 600 relays with 66 links each sustained about 2,000 suspensions a second, whose reroutes kept the relays starved. With timeouts that follow the starvation,
there were about 100 a second at most, and they decayed. The last links were still missing after 65 s.
Extending every link's timeouts by the relay's own lateness hid a real cut (`TestRepeatedStallsDoNotHideACutLink`), so the peer must report overload too, or be new.
