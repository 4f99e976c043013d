# One tenant can fill the table from several relays at once

- **Found by** an earlier model audit, by reading. It is open.
- **How it shows:** Relays that have not heard of each other's starts each grant one credential up to 400,000 broadcasts, so five fill the default table.
  They end those provisional starts once they notice, but other credentials' starts are refused until then.
- **Cause:** Each relay counts only its own sessions, and a claim does not name its credential.
- **Tried:** each relay grants only the spare room divided by the number of relays. The table then cannot fill, but a large mesh refuses ordinary publishers, so it was not kept.
  The figures are from the quota ledger alone, with the default limits and 40,000 other broadcasts:

  | Relays | Granted at one relay | With the division | The latter at all relays |
  | --- | --- | --- | --- |
  | 3 | 400,000 | 400,000 | 1,200,000 |
  | 20 | 400,000 | 87,620 | 1,752,400 |
  | 600 | 400,000 | 2,097 | 1,258,200 |

- **Why admission alone cannot fix it:** until the others' starts arrive, a relay has the same input as for a tenant that publishes only there, which it must accept.
- **It is not impossible.** A claim could state that it is provisional, and a receiver could keep the last 5% of its table for the others. That changes both announcement formats, and was not tried.
- **Test:** `TestOneCredentialAtSeveralRelaysAtOnceLeavesRoomInTheTable` covers the recovery.
