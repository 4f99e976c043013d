# A standby starts late after two takeovers and a one-way cut (open)

- **Found by:** A model tester of the changes for speed, in a run with random faults.
- **How it showed:** A live local name was missing for 3.03 to 3.11 s. It takes two takeovers, a one-way cut, and the return of the other path about 2 s later.
  It showed in 8 of 118 runs on real processes, and in none of 88 at cd6d6e41, so it is probably a regression. It also shows without requests for single stamps.
- **Cause:** Not traced. By reading, a newer publication restarts the standby's wait of 2.75 s (`getStandbyDeadline`), but cd6d6e41 has that rule too.
- **Fix and test:** None yet.
