# `publish` exited with 0 although its name was refused

- **Found by** a model's review of the design.
- **How it showed:** `publish NAME </dev/null`, with a name outside the grant.
- **Cause:** The command ended before it had announced the name, or before the refusal arrived.
- **Fix:** `Shutdown` sends the announcements, ends their stream with FIN, and waits for the relay's reset, whose code says whether a refusal is on its way.
- **Test:** `TestCommandsFailForANameOutsideTheGrant`.
- **Cost:** One more round trip before `publish` exits.
