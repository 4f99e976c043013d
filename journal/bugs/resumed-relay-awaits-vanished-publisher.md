# After a pause, a standby waited for a publisher that had vanished

- **Found by** the simulation: `late-end`, seed 930003607.
- **How it showed:** A standby started 3.02 to 3.08 s after its relay had resumed.
- **Cause:** The pause excused the newer publication for 2.75 s, although its origin had since reported it as silent and withdrawn it. A reroute just then added the rest.
- **Fix:** A pause does not excuse a publication that a stamp from after it shows as silent, and that has no route.
- **Test:** `TestRecordedSchedulesPass/standby-after-a-pause`.
- **Cost:** None measured.
