# A renewal with an earlier expiry was confirmed, but not adopted

- **Found by** a model tester of the limits.
- **How it showed:** A session with a token of 24 h presented one of 1 h from a new key, and got AUTH_OK. Removing the old key closed it.
- **Cause:** `RenewGrant` kept whichever token expired later, although the manual says that the new one applies.
- **Fix:** The last valid token always applies. A session that had no expiry gets a timer then.
- **Test:** `TestRenewalWithAnEarlierExpiryReplacesTheKeyAndTheExpiry`. The case "earlier" of `TestSessionEndsAtTheExpiryOfItsLastValidToken` expected the bug.
- **Cost:** None.
