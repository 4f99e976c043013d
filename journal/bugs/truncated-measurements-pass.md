# `lab check` passed truncated measurements

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** It printed PASSED with a `measurements.jsonl` of 3,000 bytes.
- **Cause:** The reader took any end of the file for the real one, and the frame summaries come late.
- **Fix:** A file needs the final record `run`, unless it has only the complete resource samples of the BIRD benchmark.
- **Test:** `TestTruncatedMeasurementsAreAnError`.
- **Cost:** Not measured.
