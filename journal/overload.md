# Overload
On 8 cores and 600 relays, the first core with leases and routes per origin had 4,265 (reroute), 7.3 million (drain) and 618,000 (region cut) false ends.
With the new memory layout and no probes on lateness, 2 of 12 runs passed. With the pacer (target 10 ms; 3 and 25 were tried), reroute and drain pass, and cold passed 7 of 8.

The region cut still has 600 to 18,000 false ends, 0.2 to 0.8 s after the heal. The cause is not traced. These did not fix it: keeping lost claims,
a heartbeat at the heal, urgent stamps from 400 to 1,500 ms, heartbeats after ping answers, a 200 ms probe backoff, and ignoring outages in congestion control.
