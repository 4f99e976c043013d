# A distant relay started a standby whose client had ended it

- **Found by** the simulation, whose check was then changed to accept it, and by a model tester on real processes.
- **How it showed:** The newer publisher left, and the standby 100 ms later, while its uplink lost the end for 2.5 s. A relay 300 ms away ended the name, started it and ended it again. 126 of 20,000 `lost-end` schedules had it.
- **Cause:** The origin asked for one confirmation, after its own gate. Pings then passed the later gate of another relay.
- **Fix:** While a relay may wait at the gate of a name with several publishers, each ping is accompanied by a request, and only the answers are evidence. This replaces the margin that relays added to the gate of an interrupted takeover.
- **What did not work:** Asking again after each answer. The evidence of a slow publisher was then two round trips old, which kept the stamps expedited for good: 8 of 10,000 schedules had a false end, a missing name or a wrong winner.
  The requests now overlap, and stop for a client whose answers are late.
- **Test:** `TestStandbyPassesNoGateThatFollowsItsConfirmation`, `TestDelayedEndPassesNoGateOfAnyRelay`. 20,000 `lost-end` schedules pass the strict check.
- **Cost:** Four echoes or listings a second for such a session, for a few seconds around each gate.
- **Still open:** A name whose origin knows no other publisher, when its lease has expired elsewhere (`TestDelayedEndPassesNoGateThatAnExpiredLeaseHasSet`; about 1 of 1,000 `general` schedules under the strict check).
  The same rule would cover it, but each start expedites its origin, so every publisher of a busy relay would be asked all the time. Clients without echoes that have over 256 names, and those whose answers are late, keep the single confirmation.
- **A bug of the first version:** After a pause of its origin, a publication kept its unconfirmed mark for good, because each answer was followed by a newer request (2 of 3,000 `late-end` schedules; `TestRecordedSchedulesPass/late-end-862`). Any answer now removes the mark.
