# One delayed proof subscription hid new foreign names for minutes

- **Found by** an independent model tester of the connectors, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** After one pause of 1.1 s, names did not start behind a transit `moq-relay` for 253 s.
- **Cause:** All frames of a track were dated from the sending of its SUBSCRIBE, and a chain has the evidence of its oldest member.
- **Fix:** Frames reveal the responder's clock, so its tracks share the best bound on the offset. Further subscriptions at doubling intervals sample it. The frame format is unchanged.
- **Test:** `TestDelayedProofSubscriptionDoesNotAgeLaterProofs`.
- **Cost:** Eight more subscriptions per responder.
