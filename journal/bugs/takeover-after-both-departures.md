# A takeover ended and started a name after both of its publishers had left

- **Found by** the simulation, which excused it, and by model testers on real processes and in runs of 600 relays.
- **How it showed:** 4 or 5 of 48 names whose two publishers overlapped for 0.3 to 1.5 s and left together; 66 to 1,233 names in five of nine large runs.
- **Cause:** The start of a takeover rested on evidence from before its own end. So did a replacement at the same origin.
- **Fix:** [Each takeover ends the name, and its start passes the gate of that end.](../takeover-gap.md)
- **Test:** `TestTakeoverStartsNoNameWhosePublishersLeftBeforeItsEnd`, `TestTakeoverStartsNoNameAfterBothDepartures`, and each random schedule, whose allowance now covers only relays of earlier versions.
- **Cost:** A gap of the round trip to the new publisher and up to 250 ms, and a confirmation by both publishers.
