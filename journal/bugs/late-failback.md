# Routes beside the first release had not converged 8 s after a repair

- **Found by** the simulation: eight of a million `general` schedules from seed 70,000,000.
- **How it showed:** Seven had an announced name without a route, mostly at a relay of 0556bc2, and one had a route of five hops instead of three.

## Without a route

- **Cause:** Six were the withdrawal that moves that release off a backup link, which is new since de8415a. It waited for 4 s in which a healed link is avoided, for that news to arrive, and then for 2.5 s of a stable tree.
  The gap that it causes therefore often fell on the eighth second.
- **Fix:** The two waits run concurrently. The tree has its final supplier and depth as soon as the link has healed, and the withdrawal still requires a path without an unstable link.
- **Test:** `general-70188236`, `-70267517`, `-70382452`, `-70435138`, `-70812163` and `-70814963` in `TestRecordedSchedulesPass`. They failed with 5 to 40 of 40 seeds, and now with none of 400.
  Of 10,000 mixed rings with one backup link and one cut, 3 fail instead of 92.
- **On relay processes:** In the ring of seed 70382452, the route left the backup link 5.8 s after the repair instead of 8.4 s.
- **Cost:** None measured.
- **Still open:** A lower cost travels one link per heartbeat, so the gap can still fall on the eighth second behind 12 or more links (`failback-70005353`). To send it at once would add frames after every suspension in an overloaded mesh, and was not tried.
  The seventh schedule, `general-70101570`, has a gap of about 0.3 s when two neighbors on lossy links select each other's claims at the same time.

## Longer than necessary

- **Cause:** A supplier of 0556bc2 claimed two names of one origin on two chains. One was in use, and a route was probed only if it was preferred to the best one in use. The other chain thus never got the proof that it needed to replace a detour.
- **Fix:** The supplier's route is also probed if it is preferred to the route that one of its own names uses.
- **Test:** `general-70345139` failed with 10 of 40 seeds, and now with none of 400. It was not repeated on relay processes.
- **Cost:** Such a name moves once more.
