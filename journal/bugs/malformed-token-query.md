# A malformed token got the anonymous grant

- **Found by** an independent model tester of access.
- **How it showed:** `?jwt=invalid;v=2` and `?jwt=invalid%zz` were accepted as anonymous.
- **Cause:** `URL.Query` drops a malformed pair. `?jwt=&jwt=invalid` had the same effect.
- **Fix:** `auth.ExtractToken` refuses a malformed query without a token, and tokens that differ.
- **Test:** `TestMalformedTokenDoesNotGetTheAnonymousGrant`.
- **Cost:** An anonymous client with a malformed query gets 401.
