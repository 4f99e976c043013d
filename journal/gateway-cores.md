# A gateway's cores

## Problem

All peer links of a relay share one loop. With 20 children and video of 2.5 Mbit/s, one core carried 2.35 Gbit/s, and eight cores only 1.95.
A delivered frame of 10 kB has nine packets. Its roofline is 8 to 16 µs, by whether the kernel segments; one saturated core needed 32.

| Part of one core's time at 0.6 Gbit/s | % |
| --- | --- |
| `sendmmsg`, of which the receiver's wake-up is 11 and the zeroing of socket buffers 4 | 31 |
| Building packets; encrypting them | 11; 12 |
| Reading and handling acknowledgements, and the origin's packets | 18 |
| Waiting in the poller | 12 |
| Media | 10 |
