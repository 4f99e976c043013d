# A standby started late after two takeovers and a one-way cut

- **Found by:** A model tester of the changes for speed, in a run with random faults.
- **How it showed:** A live local name was missing for 3.03 to 3.11 s, in 8 of 118 runs on real processes. It takes two takeovers, a one-way cut, and the return of the other path about 2 s later.
- **Cause:** The standby starts at its timeout of 2.75 s. If the returning path then delivers a newer claim, that takes over before the watcher has written the start. The watcher drops both, and the gap of that takeover adds to the absence.
  Of 2,400 simulated schedules of that shape, 3 had a start of under 3 ms after a long absence, one with 3.002 s from the first end to the last start. The tester's script was not kept, so its runs were not repeated.
- **Wrong guess:** that a newer publication restarts the wait of `getStandbyDeadline`. While a name is absent, all its gates are that of its end.
- **Fix:** A takeover waits until 50 ms after a start that has ended an absence of 1 to 3 s.
- **Test:** `TestTakeoverDoesNotHideTheStartOfAStandbyAtItsTimeout`.
