# Some tokens granted more than their issuer meant

- **Found by** a model review of the code.
- **How it showed:** `{"path":"a","put":""}` granted every name, and a token with `valid_until` never expired.
- **Cause:** Unknown claims are ignored, and only misspellings were refused.
- **Fix:** A token is refused if it lacks a restriction and has another word for it. For `root`, only if it would grant every name.
  Refusing all unknown claims is not possible: both releases document that they are ignored, and stored tokens must stay valid.
  For that reason two cases stay open. `aud` and `iss` are ignored, since a relay has no audience to compare. `publish: ["a"]` is a prefix, since the same bytes mean one name in `moq auth` 0.14 and a prefix in later versions.
- **Test:** `TestClaimThatWouldWidenTheGrantIsRefusedByName`; `TestKnownIssueTokenForAnotherAudienceIsAccepted` and `TestKnownIssueExactNameOfMoqAuthGrantsAPrefix` are expected failures.
- **Cost:** A token that uses one of these words for something else needs the real claim too, such as `"root": ""`.
