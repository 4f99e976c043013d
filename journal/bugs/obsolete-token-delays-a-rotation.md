# An obsolete token delayed a key rotation

- **Found by** a model tester of the operator's tools. Version 0.4 has it too.
- **How it showed:** A publisher with a token of a new key failed over, and its name ended, because its fallback had just refused an obsolete token.
- **Cause:** All unknown keys shared one poll per 10 s.
- **Fix:** Key IDs that have caused no poll have a further one. Deferring the refused poll would still have missed the lease, and one poll a second is 600 requests a second from a fleet.
- **What remains:** Two new key IDs within 10 s of an obsolete one, or tokens without a key ID.
- **Test:** `TestObsoleteTokensDoNotDelayThePollForANewKey`
