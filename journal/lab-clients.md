# Cheaper clients in the lab

## Problem

The observers, publishers and subscribers took 1.0 to 2.2 cores in steady `production`, about 2 core-seconds in the first half
second of a storm of 5,000 ends, and 35 to 42 core-seconds for the cold table of 40,000 names at 600 observers.

## Roofline

The cold table is 24 million messages, or about 2 million packets. With warm caches, a packet should need 3 µs and a message
50 ns, or 7 core-seconds in all; these two figures are estimates. The measured profile is flat: no function has more than 7%.
quic-go and its socket calls have 55%, Go's scheduler 10 to 17%, parsing 7 to 11%, and finding and recording the names 9%.
Parsing already allocates nothing. In a storm the scheduler has 30%. When steady, the sending of acknowledgements has a quarter.

The roofline was not reached. What remains is quic-go's three goroutines per packet on cold caches, and removing them needs
another QUIC stack, with which the observers would no longer be the clients that users run.

## Options

The machine was shared with other work, which moved the storms' latency by more than any of these did. Figures are CPU time.

| Change | Without | With | Outcome |
| --- | --- | --- | --- |
| All processors for 0.75 s after a storm, not 5 s, and longer only while announcements pour in; a utilization of up to 85%. Core-seconds in the 6 s after a storm, the release's relays. | 17.4, 17.1, 15.2 | 11.5, 9.7, 11.3 | Kept |
| The same; core-seconds in the first half second | 1.90, 1.88, 2.07 | 1.81, 1.99, 1.72 | No gain |
| The same; steady cores | 1.28, 1.24, 0.98 | 1.40, 0.96, 1.38 | No gain |
| 15 observers share a socket, 60 relays; preload, core-seconds | 2.77, 2.73, 2.61 | 2.46, 2.07, 3.01 | Rejected: within the noise, and a storm can overflow the shared buffer |
| 20 observers share a socket, 600 relays; steady cores | 1.93, 1.43 | 1.66, 1.39 | |
| Observers in 32 processes of one processor each, 600 relays of `tiered`, one run each; steady cores | 2.19 | 3.98 | Rejected. It is the commit "Run the observers in processes with one processor each". |
| The same; core-seconds of the preload, and of a storm's first half second | 41.8; 2.7 | 38.6; 3.2 | |

Separate processes were a wrong guess. On 60 relays, one processor instead of eight had cut the preload from 3.1 to 2.1
core-seconds. But a process with 19 observers sleeps between packets and pays a wake-up for each, where two busy processors do not.

The sample at time 0 now reads the CPU times after its own requests and collection, which had counted as steady load.
With the [emulator](lab-emulator.md), the lab's steady cores with the release's relays went from 3.57, 3.51 and 3.35 to 3.34, 2.81 and 3.20.

## Observers on shared event loops

The announcement study measured 45% less CPU time in the lab's clients with all observers on the project's QUIC, polled on the loop, and without subscribers.
Seven observers in eight now dial from shared loops. They keep their goroutine and its blocking read: an observer that decodes on the loop would delay the read times of 31 others.

One pair of runs, side by side on a busy host, with 60 relays of the same build, 40,000 names and subscribers, in cores of the clients and the emulator together:

| Phase | quic-go | Shared loops |
| --- | --- | --- |
| Steady | 1.20 | 1.12 |
| 5,000 ends | 1.33 | 1.22 |
| 5,000 starts | 1.65 | 1.37 |
| Both | 1.67 | 1.52 |

The relays' own CPU time differed by at most 3%. The emulator is unchanged.
