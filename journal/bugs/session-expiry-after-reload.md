# A session kept the expiry of a replaced CA certificate

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** After the CA's certificate was extended and reloaded, a session still closed at the old date.
- **Cause:** The timer was set at the handshake, and `CheckGrant` discarded the new expiry. A shortened CA was ignored in the same way.
- **Fix:** `CheckGrant` moves the timer in both directions.
- **Test:** `TestSessionExpiresWithTheReloadedCA`.
- **Cost:** One small record per session.
