# A restart without the source accepted a denied admin certificate

- **Found by** a model tester of the fleet.
- **How it showed:** The source denied `mallory`, and was unreadable at a restart. That certificate then cordoned the relay.
- **Cause:** Clients and peers waited for the source, but the admin server did not.
- **Fix:** Until the source has loaded, the admin server refuses every certificate, those of relays too. Tokens, which come from the relay's own file, and the probes still work.
- **Test:** `TestRelayAcceptsNoAdminCertificateBeforeItsSource`.
- **Cost:** An operator who has only a certificate reads the source's error in the relay's log.
