# A publisher just below the assumed round trip stayed marked as slow

- **Found by** a model tester.
- **How it showed:** After 0.3 s of loss, the starts of a publisher with a round trip of 730 ms took up to 18 s behind a path of 1.4 s, and a cut of 2.4 s ended its name.
- **Cause:** A delayed acknowledgement adds up to 25 ms to an answer, and the wait for a poll up to 50 ms. The answer then follows the third tick, at which the evidence is 1 s old, so the session became slow. It recovered only with an answer below 750 ms.
- **Fix:** A session whose last answer took at most 875 ms is in time until its next answer is due. A slow one recovers with an answer of up to 825 ms.
- **Wrong guess:** That only the recovery was wrong. Letting a session recover if it had been in time at the last tick changed little, because it was late at every tick.
- **Test:** `TestPublisherJustBelowTheAssumedRoundTripRecoversFromALoss`.
- **Cost:** While an origin has a publisher whose answers take 700 to 875 ms, its stamps can be 1 s old instead of 750 ms.
