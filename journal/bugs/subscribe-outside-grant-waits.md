# `subscribe` to a name outside the grant waited forever

- **Found by** an independent model tester of the clients.
- **How it showed:** No output and no exit in 20 s. `watch` did the same.
- **Cause:** The client waits for an announcement, and a relay leaves an announce stream outside the grant empty.
- **Fix:** If a name is not announced after 0.5 s, `Subscribe` requests a reserved track of it, which the relay refuses as unauthorized. The relay also refuses the leased announce stream of a `Watch` under whose prefix nothing is granted.
- **Test:** `TestCommandsFailForANameOutsideTheGrant`.
- **Cost:** One more stream per waiting `Subscribe`.
- **Limits:** Ordinary announce streams stay open and empty, so `subscribe` of an earlier release still waits.
