# A CA file silently lost certificates

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** Appending a CA to a file without a final newline revoked all clients of its last CA, and `config check` passed.
- **Cause:** `AppendCertsFromPEM` succeeds if any block parses. Certificate chains and `--ca` had the same flaw.
- **Fix:** Files that were joined without a newline, or with a byte order mark between them, are read whole. Any other damaged certificate is an error.
- **Test:** `TestCAFileLosesNoCertificateSilently`.
- **Cost:** A relay with a damaged, unused certificate in a file no longer starts. `config check` names it.
