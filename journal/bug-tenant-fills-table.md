# One tenant can fill the table from several relays at once

- **Found by** an earlier model audit, by reading. It is open.
- **How it shows:** Three relays that have not heard of each other's starts each grant one credential half of the table.
- **Cause:** Each relay counts only its own sessions, and a claim does not name its credential.
- **Why it stays:** No code was tried. Until the other relays' starts arrive, a relay has the same input as for a tenant that publishes only there, which the documented limits and promise 2 oblige it to accept.
  Credentials in claims would arrive no sooner, and the frozen v1 cannot carry them. What remains is to end accepted, live broadcasts afterwards, which trades a late start for a false end.
  `credential-publish-factor` bounds the share at each relay: with the defaults it takes five relays with 400,000 broadcasts each.
- **Test:** `TestOneCredentialAtSeveralRelaysAtOnceLeavesRoomInTheTable` is an expected failure.
