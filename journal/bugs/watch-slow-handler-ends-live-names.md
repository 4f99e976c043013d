# A slow `Watch` handler ended live names after a failover

- **Found by** a model tester.
- **How it showed:** The watchers' relay is killed, one name ends meanwhile, and the handler takes 4.5 s for that end. 7 or 8 of 12 watchers ended their other names, although the new session worked.
- **Cause:** A timer had called the handler. The renewals waited for that call, and the lease timer ran before them. The expiry of a previous stream could likewise precede the next stream's waiting table.
- **Fix:** A stream whose reader waits for the handler is not idle. After a call of 250 ms or more, the entries of any stream expire only 250 ms later. That delay repeats only after progress, so a handler that is always slow still gets the ends.
- **Test:** `TestSlowHandlerOfAnExpiryEndsNoRenewedName`, `TestSlowHandlerDuringAFailoverEndsNoRepeatedName`, `TestHandlerThatIsAlwaysSlowStillGetsTheEndsOfAFailedRelay`.
- **Cost:** After a failover, an end behind a slow handler can wait for 250 ms and one call more.
