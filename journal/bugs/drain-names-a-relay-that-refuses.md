# A drain sent clients to a relay that refused them

- **Found by** a model tester of the operator's tools. Version 0.4 has it too.
- **How it showed:** Two relays drained together, or one destination was at `max-client-sessions`. Go publishers with one address never moved, and their names ended for good although other relays had room.
- **Cause:** A GOAWAY named one relay, and no second one follows.
- **Fix:** Its URL names up to three more in the query, which earlier clients ignore. Leaving out full relays would not have covered one that fills up, drains or crashes after the GOAWAY.
- **What remains:** Go clients of 0.4, and four destinations that all refuse.
- **Test:** `TestClientTriesTheDestinationOfAGoawayBeforeItsOwnAddresses`, `TestDrainSendsGoClientsToTheReadyEdgesOfItsGatewayInTurn`
