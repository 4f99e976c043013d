# The last key of a set could not be revoked

- **Found by** a model tester of the fleet.
- **How it showed:** With `{"keys":[]}` at the JWKS URL, the removed key's sessions stayed, and new ones were admitted.
- **Cause:** A set without a usable key counted as a failed source, which keeps the last good content.
- **Fix:** Any set at a URL is valid, and so is an empty set in a file. Anything else, such as an error object, is still a failure.
- **Test:** `TestLastKeyThatLeavesASetIsRevoked`. `TestLoadKeysReadsSetsAndRefusesUnusableFiles` expected the error for an empty set, and now expects it for a set of unusable keys.
- **Cost:** A provider that serves an empty set by mistake closes its sessions.
