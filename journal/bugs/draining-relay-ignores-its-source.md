# A draining relay stopped following its source

- **Found by** a model tester of the operator's tools. Version 0.4 has it too.
- **How it showed:** Once its replacement had linked, a relay in a long drain applied no block or denial.
- **Cause:** The polls shared the context of the dialers, which a replacement or the handover cancels.
- **Fix:** They end at `Close`.
- **Test:** `TestDrainingRelayFollowsItsSourceAfterItsReplacementHasLinked`
