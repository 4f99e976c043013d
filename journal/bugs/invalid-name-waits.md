# `subscribe 'a*'` waited forever

- **Found by** an independent model tester of the clients.
- **How it showed:** It printed nothing, and neither did `publish` with a reserved track.
- **Cause:** Only announcements were checked.
- **Fix:** The relay refuses the grant check and the leased announce stream for such a name. The client cannot decide, since 0556bc2 delivers `a*`. At a relay of de8415a it still waits. `publish` checks `--track`.
- **Test:** `TestCommandsFailForANameThatNoBroadcastCanHave`, `TestInvalidFlagsNameTheirCause`.
- **Cost:** These refusals count as `unauthorized`.
