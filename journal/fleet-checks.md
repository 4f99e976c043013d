# Checking the fleet features at 60 relays

[Running a fleet](earlier-figures.md#fleet-features) has the final figures. This entry has the method and the runs that failed.

## Method

The lab fixes its links in a proxy, so DNS cannot change them. Four checks therefore run in `test/fleet`, on real processes without emulated delay, and only the storm's p99 in the lab.
The verdict of those four comes from 30 watchers and the test's own record of what it published, not from the lab's checker. "No alert" means that the conditions of the rules on states, links and sources clear within the shortest `for`, 30 s.
CI runs the same test with 6 relays and without `-strict`: it waits for each state, and asserts no time, false end or byte tolerance.

## Runs on three shared cores

| Run | Result |
| --- | --- |
| 1 | Failed on one session, whose logged bytes were 1.11% above the received ones. The total was 0.11% above. The other checks passed. |
| 2, 3 | Timed out while another job held the whole host |
| 4, abrupt | Failed: a drained relay stayed listed as `down`. That was a real bug, [now fixed](dns-discovery.md). |
| 5, abrupt; 8, abrupt | Another job held the whole host for part of each. 300,000 and 33,481 restarts, and in run 5 the takedown was confirmed only after 47 s. |
| 6, 7 | 334 and 3,002 restarts. In run 7 they began in a storm of 10,000 starts, which took 4 s instead of 0.2 s, at 2 of 30 watchers. |

The restarts of runs 6 and 7 are not explained. The relay that served the webhook reported none in run 7. All clients share one process, and the Go package ends names by its own timeout, so either side can have caused them.
The test now logs the relays' own count. With 32 cores, three runs at once had none. In all runs that reached it, the directory became exact.

## Cost

| One run; one link, 40,000 names, idle for 30 s | RSS, MiB | CPU, ms/s | Scheduler runs per second |
| --- | --- | --- | --- |
| Before these features, and before other changes such as the client QUIC stack | 31.8 | 1.35 | 9.4 |
| Features off | 33.4 | 1.00 | 4.6 |
| On, with HTTPS and an ETag | 35.4 | 1.03 | 6.5 |
| On, and serving events | 39.4 | 2.02 | 26.3 |

The relay that serves events misses the target of 38 MiB until its log expires. A record has 56 bytes, and 40 would save about 1 MiB.

In the lab, the features add 0.9 MiB to the median relay and 0.16 cores to the steady load of all 60, which is 1.0. There the web server has neither ETags nor keep-alive, and `audience` opens new connections every 5 s; that cost was not split up.
The storm's rise of at most 4.0% is within the range of the runs without the features. Both sides have the history and the histograms, which are always on. At 60 relays the delay floor is 90% of the p99, so the check says little about 600.

## Other trials

On 18 relays from `relaymesh plan`, one of them 7e914c8, each command named that relay, and a block stopped both a viewer and a publisher's name there. Prometheus 2.34 evaluated each query of the dashboard, and after a drain only `RelayDown` was pending, for its static target.
Configuration files of 7e914c8, also from `config check --print`, were accepted. No Docker engine or Grafana was available.
