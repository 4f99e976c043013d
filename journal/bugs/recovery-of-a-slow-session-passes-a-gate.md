# The ping with which a slow session recovered passed another relay's gate

- **Found by** a sweep of 20,000 schedules (`general` 81015647, with current relays only).
- **How it showed:** A relay ended a name whose publisher was silent, and then started a newer publication whose client had ended it 1.7 s before. That is a reappearance.
- **Cause:** A name with several publishers gets a request with each ping while a relay waits at its gate, but not in a slow session. The first timely answer made that session live again, and the next stamp carried the evidence of a ping without a request.
- **Fix:** Before such an answer counts, the session's contested names are held at their previous evidence and get the request.
- **Test:** `TestPingThatEndsTheLagOfASlowSessionPassesNoGate`, `TestRecordedSchedulesPass/general-81015647`
- **Cost:** Those names start one round trip of the publisher later.
