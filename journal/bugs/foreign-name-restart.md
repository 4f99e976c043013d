# A name that restarted at moq-relay gave its viewers no end and no frames

- **Found by** an independent model tester of the connectors, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** A publisher ended a name and started it 1 s later. Viewers saw no event, and got 0 of 400 frames.
- **Cause:** The publication ID was the publisher's hop ID, so the second broadcast continued the lease of the first, whose tracks had ended.
- **Fix:** A name that ends and returns on the same chain within its lease gets a higher ID, which every adjacent relay derives or adopts. This replaces the statement that such a publisher causes no restart: its groups begin at 0 again, so its tracks cannot continue. A final end was ruled out, because Go clients remember an ended ID for longer than relays do.
- **Failed attempt:** The ID first rose after the lease too. Links could disagree on that, and `TestBroadcastOfForeignOrigin` got no frames after the second start in one of two runs. `TestForeignNameThatReturnsAfterItsLeaseKeepsThePublisherID` covers it.
- **Test:** `TestForeignPublisherThatStartsANameAgainCausesOneRestart`, with `TestForeignNameThatReturnsOnAnotherRouteCausesNoRestart` as its control.
- **Cost:** An external relay does not splice the mesh's route of such a name with a direct one.
