# A standby at a border without transit never reached moq-relay

- **Found by** a model tester of mixed versions, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** After the newer publisher's link to `moq-relay` had failed, the relay behind it lacked the name for good.
- **Cause:** A border offered only the publication that it announced itself, and nothing if it might not pass that on.
- **Fix:** It offers and serves its newest standby while the external relay lacks the name. To offer it always would let `moq-relay` prefer it by its hash.
- **Failed attempt:** Withdrawing the standby for any other route. Two such borders then displaced each other again and again (`TestStandbysOfTwoBordersDoNotDisplaceEachOtherForever`).
- **Tests:** `TestStandbyAtABorderWithoutTransitStartsBehindAnExternalRelay`, and `TestBorderWithoutTransitAnnouncesAndServesItsStandby` for the frames.
