# Established viewers seemed to lose their frames in a herd of 10,000

- **Found by** a model developer, in one run of `bench herd` on a loaded host.
- **How it showed:** 5,838 clients got a frame, but only 4,300 in the last 3 s.
- **Cause:** As far as it can be reproduced, the benchmark's one process for all clients runs out of CPU time. With that process on one core, 2,245 to 4,179 clients got a frame and 390 to 3,236 did at the end, in four runs.
  In three of those, 20 `subscribe` processes on another core viewed the same track, from the start or from 1 to 20 s later. None of the 47 that were served missed a frame or lost its connection, and their longest pause was 1.9 s at one frame a second.
  With the relay limited to a third or a fifth of a core instead, it admitted 1,800 and 995 clients, and served 1,799 and 995 at the end.
- **Fix:** None, since no loss at the relay was found. The runs had three cores, so a relay with over 4,200 such sessions was not tried.
- **Test:** None.
- **Cost:** None.
