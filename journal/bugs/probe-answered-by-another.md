# A probe that its publisher had not answered prolonged a lease

- **Found by** the simulation, in 6 of 13,000 schedules of `external` and 1 of 3,000 of `external-publishers`.
- **How it showed:** A vanished foreign publisher stayed announced for 5.0 to 5.3 s.
- **Cause:** A further external relay refused the probe after its timeout, while the neighbor still offered the route. Or the probe reached another publisher that had the name for a moment.
- **Fix:** Behind a further external relay, an answer counts in full only once the route has outlasted it by 0.5 s. A change of route discards the pending answers.
- **Tests:** `TestRefusalByAFurtherExternalRelayDoesNotProlongAVanishedPublisher` and `TestProbeThatReachesAnotherPublisherDoesNotProlongAVanishedOne`.
- **Failed attempt:** That older evidence first shared a proxy set with the rest. It held back the stamps, or waited 0.5 s to be listed, and 1 of 50,000 schedules had a false end. It now has a set of its own.
- **Cost:** For its first 0.5 s, such a route's evidence is 0.5 s older.
