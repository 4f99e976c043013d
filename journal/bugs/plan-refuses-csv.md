# `plan` refused the CSV that its manual promised

- **Found by** a model tester of the fleet.
- **How it showed:** Quoted fields, semicolons and further columns were errors, and `FRA` beside `fra` silently became a region.
- **Cause:** The reader replaced commas by spaces.
- **Fix:** A file with a header is read by `encoding/csv`, and its columns by their titles. Two columns with one meaning, an unknown role, and regions that differ only in case are errors with their line.
- **Test:** `TestCSVAsPeopleSaveIt`.
- **Cost:** None.
