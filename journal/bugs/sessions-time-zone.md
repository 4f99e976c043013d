# One token broke the list of sessions

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With `exp` at the end of 9999 and `TZ=Europe/Berlin`, `/api/sessions` was 200 with an empty body.
- **Cause:** The local year was 10000, which JSON cannot encode, and the server discarded that error.
- **Fix:** The list uses UTC, and an encoding error gives 503.
- **Test:** `TestSessionListHasATokenThatExpiresAtTheEndOfTheYear9999`.
- **Cost:** None.
