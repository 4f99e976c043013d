# A failed reload hid that a source was reverted

- **Found by** a model tester of the operator's tools.
- **How it showed:** A change lifted a block, a reload failed, and the change was reverted within one `source-interval`. The block and a `deny-client` stayed lifted, while the status showed the right digest.
- **Cause:** A failed reload applies what it has polled. The follower compared each digest with that of its own last poll, which was the same.
- **Fix:** The source counts its contents, whoever polls it.
- **Test:** `TestFollowerReportsThatASourceRevertsWhatAFailedReloadHasRead`
