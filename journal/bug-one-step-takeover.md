# A takeover can restart a name after both publishers have left

- **Found by** the simulation, once the checker judged reappearances by name: 16 of 5,000 mixed schedules.
- **How it shows:** A subscriber reads an end and a start together, although the newer publisher has left too. In the minimized schedules it had left up to 0.8 s before.
- **Cause:** A takeover in one step acts on evidence from before its end.
- **Not fixed, and no fix was tried.** Evidence from after the end would put a gap of a round trip into every takeover. `lab check` reports `name_reappearance`, and the simulation counts it under the allowance `one-step-takeover`.
- **Test:** `TestTakeoverAfterBothDeparturesIsNoReappearance`, an expected failure.
