# A takeover can restart a name after both publishers have left (unavoidable)

- **Found by** the simulation, once the checker judged reappearances by name: 16 of 5,000 mixed schedules.
- **How it shows:** A subscriber reads an end and a start together, although the newer publisher has left too. In the minimized schedules it had left up to 0.8 s before.
  It also fails `soak`: an hour had 224, of 17 names, each with the end and the start within a millisecond.
- **Cause:** A takeover in one step acts on evidence from before its end.
- **Why no fix exists:** Take any run in which a relay writes the end and the start of a takeover at time t. Let both publishers leave before t, by less than their delay to that relay. Its input until t is the same, so it writes the same messages. More evidence before the end only moves t. Only evidence from after the end tells the runs apart, and that puts a round trip between the end and the start of every takeover. Drains and restarts promise no such gap.
- **What holds:** The name is never absent before that start, and it ends once the departure has arrived. `lab check` reports `name_reappearance`, and the simulation counts it under the allowance `one-step-takeover`.
- **Test:** `TestTakeoverThatBothDeparturesOvertakeEndsAtOnce` runs both cases. `TestTakeoverAfterBothDeparturesIsNoReappearance` is an expected failure.
