# Replacing the CA stopped Go clients for good

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** Step 3 closed the session with code 6, and the client stopped although its certificate had been renewed.
- **Cause:** The end of an open session counted as a refusal of the credentials.
- **Fix:** Only the refusal of a new handshake does.
- **Test:** `TestClientPresentsItsCredentialsAgainAfterARevocation`. `TestRefusedCredentialsStopTheClient` now also refuses that handshake.
- **Cost:** A revoked client makes one more handshake per address.
