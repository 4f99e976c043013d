# `config check` and `token issue` exited with 0 without their result

- **Found by** a model tester of the fleet.
- **How it showed:** The check accepted an `access-log` in a missing directory, and the relay then did not start. `token issue` wrote nothing on a full disk.
- **Cause:** The check did not look at that path, and the error of the write was discarded.
- **Fix:** The check requires the directory, but creates no file, which would belong to the wrong user. The write's error is returned.
- **Test:** `TestConfigCheckRefusesAnAccessLogThatCannotBeOpened`, `TestTokenIssueFailsIfItCannotWriteTheToken`.
- **Cost:** None.
