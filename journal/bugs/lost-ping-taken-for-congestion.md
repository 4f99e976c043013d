# A lost ping before two outages delayed an end

- **Found by** the measurement with random publishers, as 1 late end in 135 sessions that was not traced.
- **How it showed:** A client ends a name in a short outage, answers one ping, and has a second outage. The name stayed for up to 6.7 s.
- **Cause:** A short outage holds a session's names until it confirms them, unless the session is congested. It counted as such if its evidence was 750 ms old at its last input, which one lost ping causes at a round trip of 0.5 s.
- **Fix:** Congestion excuses a new hold only after 0.7 s without a prompt answer.
- **Wrong guess:** That the timeout of the hold caused these ends. Without that timeout, 12 instead of 5 of 720 sessions had one, and 100 instead of 6 of 180 congested sessions had a false end.
- **Test:** `TestNameThatEndsInTheFirstOfTwoOutagesAfterALostPingEndsInTime`.
- **Measured** with `TestRandomPublishersDoNotReappear` in virtual time, on the seeds 71 to 78: 2 instead of 9 late ends in 720 sessions with two outages. The cost is 14 instead of 11 false ends in 360 congested sessions. Neither build had a reappearance.
- **Still open:** A client that answers pings for over a second without repeating its end outlasts the hold (`TestNameThatEndsInTheFirstOfTwoOutagesEndsInTimeAfterALateAnswer`).
