# A list of denied clients denied nobody

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With `RELAYMESH_DENY_CLIENT=alice,bob` both clients published.
- **Cause:** A name may contain commas, so the variable and the flag were not split, unlike the other lists.
- **Fix:** A value of the variable or the flag denies itself and each of its items. Splitting alone would have readmitted a denied name with a comma.
- **Test:** `TestListOfDeniedClientsDeniesEachName`.
- **Cost:** `--deny-client "Doe, Jane"` also denies `Doe` and `Jane`. The file stays exact.
