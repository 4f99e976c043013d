# What a storm's packets cost

`uneven-storm` with the seed 5203 at cd6d6e41: 600 relays on 32 EPYC cores of a virtual machine. The window is 8.5 to 12.5 s, in which the relays took 86 core-seconds.

## The heap on huge pages

A scratch build chose at random in each relay, so one run compares about 287 edges with 287 others. Errors are one standard deviation.

| CPU time of an edge | Start and cold table | Steady | 5,000 ends | Ends and starts |
| --- | --- | --- | --- | --- |
| **Heap on huge pages** | +9.8% ± 0.6 | −4.8% ± 0.6 | −7.5% ± 0.9 | −5.9% ± 0.7 |
