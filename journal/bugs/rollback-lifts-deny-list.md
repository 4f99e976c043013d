# A rollback to de8415a lifted a list of denied clients

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With `RELAYMESH_DENY_CLIENT=alice,bob`, the rolled-back relay admitted `alice` without an error.
- **Cause:** That release reads the list as one name, and the runbook warned only about 0556bc2.
- **Fix:** The runbook has the step. The released code cannot be changed.
- **Test:** None, since the fault is in that release.
