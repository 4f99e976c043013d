# A reload repeated part of an access record in a pipe

- **Found by** a model tester of the operator's tools. Version 0.4 loses the record too.
- **How it showed:** With a slow reader, one line was invalid, and a tenth of the billed bytes were missing.
- **Cause:** A pipe has no tail to compare, so the reopened one got the whole record after its first part.
- **Fix:** The same pipe continues with the remainder.
- **Test:** `TestReloadDuringAPartialWriteToAPipeRepeatsNoByte`
