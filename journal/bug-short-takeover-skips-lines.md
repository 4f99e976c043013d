# Lines that `publish` reads during a short takeover are not printed (open)

- **Found by** an independent model tester of the clients.
- **How it showed:** Another publisher held the name for 0.6 to 4 s. `subscribe` lacked 23 to 76 of 600 lines, and `publish` exited with 0. Both earlier releases do the same.
- **Cause:** The replaced subscription stays open, so `publish` reads on and its relay acknowledges the lines. The viewer follows the other publication, and returns at the newest group.
- **Fix:** None was tried. Resuming the first publication would give every viewer of a standby seconds of old media at its return.
- **Test:** `TestPublicationIsResumedAfterAShortTakeover` is an expected failure.
