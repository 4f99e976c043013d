# The fix for late answers gave errors to viewers with every frame

- **Found by** a model tester that tried to break that fix.
- **How it showed:** Beside a relay of 0.4, each first answer of over 1 s gave `ErrDeliveryUnknown`, and a start one group later than before. In a current mesh, so did a wait of 15 s for a publisher whose track had ever had a viewer.
- **Cause:** A start that 0.4 could not state counted as lost, and the head was read after the second query. An expired previous log counted as due, because nobody said when it had ended.
- **Fix:** Beside 0.4 the start is estimated, and the result is unverified. The publisher's refusal states the age of the previous log's end.
- **Test:** `TestLateAnswerBesideThePreviousReleaseStartsAtAnEstimatedGroup`, `TestLongWaitIsNoLossIfThePreviousLogEndedBeforeTheCall`.
- **Cost:** Beside 0.4, such a viewer can get a group from before its call, and can lack groups of an irregular track without an error unless it requires verification.
