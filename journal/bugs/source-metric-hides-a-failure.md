# `relaymesh_source_failed` hid a failed key set

- **Found by:** A model tester of the operator's tools. Version 0.4 has it too.
- **Symptom:** It stayed 0 for a failed URL if a later one differed only in its query.
- **Cause:** The label omits the query, which can hold a secret, so both set one series.
- **Fix:** A source that fails sets it last.
- **Test:** `TestMetricsShowAFailedSourceThatSharesItsLocation`.
