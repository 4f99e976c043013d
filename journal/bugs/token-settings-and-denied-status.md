# A list of audiences in a variable refused every token, and a denied client got 403

- **Found by** a model tester of the operator's tools.
- **Cause:** The two variables were not split at commas, like `deny-client` before. `deny-client` returned the error of a missing grant.
- **Fix:** They are split as that is, and a denial is a revocation, with 401.
- **Test:** `TestVariablesListAudiencesAndIssuers`, `TestDeniedSubjectIsUnauthenticated`.
- **Cost:** None.
