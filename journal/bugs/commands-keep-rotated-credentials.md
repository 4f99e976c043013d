# `events` kept an admin token that had been rotated

- **Found by** a model tester of the fleet.
- **How it showed:** After the documented rotation, `events` stayed `disconnected`, although its file had the new token.
- **Cause:** Commands read their credential files once.
- **Fix:** After a 401 or an unknown CA, every command reads its token, certificate and CA again, and repeats the request once. Reading them for each request would break a token from a pipe.
- **Test:** `TestRunningCommandFollowsATokenRotation`.
- **Cost:** A refused request is sent twice.
