# A move before the publisher had learned of its publication failed a viewer

- **Found by** a model tester of recorded histories, on real processes.
- **How it showed:** A client published during a cut of its downlink, and then moved. The viewer had every frame, waited for another 11 s and returned `ErrDeliveryUnknown`.
- **Cause:** The log did not list the first publication, so the viewer kept asking that one for its log.
- **Fix:** A log answers for each earlier publication that its own continues, as an unverified log already did. Only the same call of `Publish` can continue a Go publisher's name, because its hop ID is random.
- **Test:** `TestLogAnswersForAPublicationThatItsPublisherHasLeftWithoutLearningOfIt`.
