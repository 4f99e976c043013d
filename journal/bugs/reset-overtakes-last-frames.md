# A browser lost the last frames if its link was out when the publisher left

- **Found by** an independent model tester of the clients.
- **How it showed:** After a cut of 0.7 to 1.8 s, a Chromium viewer lacked the last 2 to 14 frames of each track, and got the same code as after a whole delivery.
- **Cause:** Only FIN waited for the retransmissions to a client without delivery reports. The reset after a departure overtook them.
- **Fix:** That reset waits for three answered round trips too, and has code 26 if they take over 15 s.
- **Test:** `TestResetAfterADepartureWaitsForTheRetransmissionsToAClient`.
- **Cost:** On QUIC, such a subscription is reset three round trips and 150 ms later, unless the name starts again. The announcement of the end is not delayed.
