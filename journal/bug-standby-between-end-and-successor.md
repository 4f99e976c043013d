# A standby starts between two publishers of an origin of the first release (open)

- **Found by** the simulation, with the seed 42338817. It fails with 1 of 200 seeds.
- **How it shows:** One replacement of a publisher causes two restarts.
- **Cause:** 0556bc2 sends the end before the successor's claim. Loss delayed that claim by 107 ms, and the standby passed its gate in 91 ms.
- **Not attempted:** Until the claim arrives, the end equals that of a publisher without a successor. Only a wait before every failover from such an origin would avoid the restart.
- **Test:** `TestRecordedSchedulesOfKnownIssues/general-42338817`.
