# A cordon or an expired certificate hid a relay's isolation

- **Found by:** A model tester of the operator's tools. Version 0.4 has it too.
- **Symptom:** Go clients with fallbacks stayed at a relay without links. After 30 s a publisher's name was still missing in the mesh.
- **Cause:** The answer to their probe came from the relay's state, which names only one condition. The event stream already had a separate flag.
- **Fix:** It comes from the state of the table, except in a drain, which moves the clients itself.
- **Test:** `TestClientLeavesARelayThatBecomesIsolated`, with a cordon.
