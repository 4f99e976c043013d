# One tenant can fill the table from several relays at once

- **Found by** an earlier model audit, by reading. It is open.
- **How it shows:** Three relays that have not heard of each other's starts each grant one credential half of the table.
- **Cause:** Each relay counts only its own sessions, and a claim does not name its credential.
- **Attempts:** None. A fix needs credentials in claims, which the frozen v1 cannot carry. `credential-publish-factor` bounds the share at each relay.
- **Test:** `TestOneCredentialAtSeveralRelaysAtOnceLeavesRoomInTheTable` is an expected failure.
