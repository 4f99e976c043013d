# Subscribe waited for good after a crash behind 0.3

- **Found by** a soak of a rolling upgrade, in one of 1,954 calls.
- **How it showed:** A publisher moved and crashed. Its new publication never answered, the viewer reconnected to another relay of 0.3, and the result was `unverified`, as for a departure.
- **Cause:** That relay's refusal of an ended name counted as the absence of a log, although the publication had been silent for 4 s while it was announced.
- **Fix:** No assumed absence answers for a publication that was silent for 1 s. Its result is unknown.
- **Test:** `TestAssumedAbsenceDoesNotAnswerForAPublicationThatWasSilentWhileItLasted`.
- **Cost:** At another implementation's relay, a publisher that leaves without answering a subscription for 1 s gives `ErrDeliveryUnknown`.
