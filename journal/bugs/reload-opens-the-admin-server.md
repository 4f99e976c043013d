# A reload opened the admin server to everyone

- **Found by** a model tester of the operator's tools. Version 0.4 has it too.
- **How it showed:** One edit replaced `admin-token-file` by `admin-tls`, or by a loopback `admin-listen`. After SIGHUP, the public port served routes, profiles and the cordon without credentials.
- **Cause:** The removal of the tokens applied at once, and their replacement only after a restart.
- **Fix:** The tokens stay required while such a change waits for the restart. Failing the reload would also have blocked every later revocation.
- **Test:** `TestAdminTokensStayRequiredUntilTheirReplacementApplies`
