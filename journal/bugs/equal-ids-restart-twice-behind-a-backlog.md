# A name restarted twice after two origins minted the same ID

- **Found by** the lab's checker, in a cold table of 600 relays with a standby for a quarter of the names (seed 41002): about 490 of the 499 `excess_restart` of one run were of one name.
  A build that logged each second takeover showed three publications for its two publishers.
- **How it showed:** The name ended, started, and ended again for a takeover.
- **Cause:** The origin with the lower relay ID waits for the other's new ID, and becomes its standby. The other's live set delivers the end of the shared ID at once, and the claim of its replacement is bulk work.
  The origin took 100 ms without that claim, or its deadline, to mean that the other publisher had left. It then minted the highest ID, which took over from the replacement.
- **Fix:** It keeps waiting while that live set is fresh, and has listed a higher ID by the time of that end whose claim is still due. The tombstone's retention of 15 s bounds the wait.
- **A sibling, found by reading:** The deadline also passed if this origin's own claim was what was late, so that the other origin had not seen the equal ID yet. It now also waits while the other publication has fresh evidence, for at most 15 s.
- **Test:** `TestEqualIDsRestartOnceIfTheClaimOfTheReplacementIsLate` and `TestEqualIDsRestartOnceIfTheClaimOfTheWaitingOriginIsLate`. `TestEqualIDIsReplacedIfTheOriginOfALateReplacementFails` and `TestEqualIDIsReplacedIfTheOtherOriginNeverGetsItsClaim` check the end of the wait.
- **Cost:** If the other publisher has really left while other claims of its origin are late, the name waits for those. If the other origin never replaces its ID, the two share it for 15 s instead of 0.5 s.
