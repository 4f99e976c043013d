# An assumed end made a relay discard later frames

- **Found by** the media simulation with 0.3 on the route, in 1 of 8,000 new schedules. An earlier seed was already a known issue.
- **How it showed:** A viewer lacked a frame that had reached its relay, and its result was `unverified`.
- **Cause:** The subscription to a publisher's previous publication ended, and the adapter assumed the end of the log there. The cache then ignored the frames that the next publication's subscription delivered. Only an answer with a later head revoked such an end.
- **Fix:** A frame beyond an assumed end revokes it too, unless the log is unverified.
- **Test:** `TestAssumedDepartureHidesNoObject`.
- **Cost:** In 6,000 schedules, 3 more viewers had the result `unknown`, and 2 fewer `unverified`.
- **Still open:** A viewer that has already taken the assumed end, and learns of no later frame: `TestAssumedEndOfAMovedLogHidesNoObject`.
