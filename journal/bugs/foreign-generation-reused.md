# Open: a foreign restart can reuse an ID and start late

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** `@moq/net` restarted a name, ended it, started it 5 s later and restarted it again. That last start took 3.1 to 3.4 s, and 0.06 s without the first restart.
- **Cause:** After its lease a name returns to the publisher's own ID, so the next restart has the ID of the first. By reading, its expired record was announced before, so it does not count as just started (`isJustStarted`) and waits for two gates.
- **Fix:** None was tried. Skipping the IDs of expired records would depend on when each relay deletes them, and [an earlier attempt](foreign-name-restart.md) lost frames when links disagreed on an ID.
- **Test:** `TestForeignRestartAfterAReturnWithoutALeaseGetsAnUnusedID` is expected to fail.
