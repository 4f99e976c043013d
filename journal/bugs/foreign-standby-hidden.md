# An external relay changed a route or a publisher unnoticed

- **Found by** an independent model tester of the connectors, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** A foreign standby was missing for 10.7 s after the first publisher had left. The manual also listed shorter routes that stayed unused, and external relays that were missing from a chain for minutes.
- **Cause:** moq-lite-04 cannot update an announcement, and only hints of foreign origin that were being verified were queried again.
- **Fix:** All hints are queried periodically, that of an ended publication each second, and one at once if a frame or a subscription contradicts it.
- **Test:** `TestForeignStandbyStartsAfterTheEndOfThePublicationThatWasAnnounced`, `TestRouteThatBecomesShorterWithoutAnAnnouncementIsVerified` and `TestChainNamesTheExternalRelaysOfARouteThatChangedWithoutAnAnnouncement`.
- **Cost:** Up to about 250 periodic queries a second per link.
