# A fallback's refusal stopped a client whose own relay was restarting

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** A new token key had reached the publisher's relay but not its fallback. After 4 s of downtime of the first, `publish` exited for good.
- **Cause:** After any refusal, a timeout was final at every address.
- **Fix:** Unless the previous relay itself refuses the credentials, the other addresses are dialed for a minute.
- **Test:** `TestRefusalOfAFallbackStopsTheClientOnlyIfItsOwnRelayStaysAway`.
- **Cost:** If the previous relay never returns, an expired token is reported after a minute instead of 3 s.
