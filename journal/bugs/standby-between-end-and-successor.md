# A standby started between two publishers of an origin of the first release

- **Found by** the simulation, with the seed 42338817. It failed with 1 of 3,000 seeds.
- **How it showed:** One replacement of a publisher caused two restarts.
- **Cause:** If 0556bc2 knows no standby, it sends the end before the successor's claim. Loss delayed that claim by 107 ms, and the standby passed its gate in 91 ms.
- **Fix:** After the end of a publication without a live set, a standby of another origin starts no sooner than 250 ms later. None of the 3,000 seeds then failed.
- **Limit:** Until the claim arrives, the end equals that of a publisher without a successor, so no message can replace the wait. A claim that is later than both the wait and the standby's gate still causes the second restart.
- **Test:** `TestStandbyDoesNotStartBetweenAnEndAndItsLateSuccessor`, and `TestRecordedSchedulesPass/general-42338817`.
- **Cost:** Such a failover takes up to 250 ms longer, if the standby is near. That includes one from a publisher at an external relay.
