# A rollback lifted a token key's scope unnoticed

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** After a rollback to 0556bc2 by the runbook, a key with the scope `acme` signed for `other/news`.
- **Cause:** That release ignores the member, and the runbook relied on its `config check`.
- **Fix:** The old code cannot change, and key files with `scope` must stay valid, so no build can make it refuse them. The new `config check` names each such key, also in base64url files, and the runbook replaces these keys and the deny lists first.
- **Test:** `TestConfigCheckNamesEachKeyWithAScope`.
- **Cost:** One more step before a rollback to 0556bc2. An operator who skips it still loses the scope.
