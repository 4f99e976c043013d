# Open: moq-relay does not tell a departed viewer from a failed route

- **Found by** an independent model tester of the connectors (the late producer), and by the model that fixed its finds, with that tester's random faults (the lost frames).
- **How it showed:** Behind a transit `moq-relay`, a producer stopped 16 s after its last viewer had left. With the publisher at `moq-relay`,
  a cut of that relay's link lost 10 or 11 frames, about 0.5 s. Each of the six gaps that were examined coincided with a stop and a start of the producer.
- **Cause:** `moq-relay` ends its upstream subscription in the same way whenever its last subscriber is gone. A relaymesh origin keeps the track for 15 s, so a failover loses nothing.
  A publisher at `moq-relay` stops, and no relay has the frames that it wrote meanwhile.
- **Attempts:** None. Either side can trade one symptom for the other, but nothing on the wire tells the two cases apart.
- **Tests:** `TestProducerStopsAfterItsLastViewerBehindAnExternalRelay` and `TestFailoverBesideAForeignOriginLosesNoGroup` in `interop/moqrelay`, which are expected to fail.
