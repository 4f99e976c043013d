# A partial line damaged the next access record

- **Found by** two independent model testers.
- **How it showed:** After a full disk, 16 of 17 sessions were logged or counted.
- **Cause:** The writer dropped the rest of a partial write, and appended the next record to it. A line that a crash had cut had the same effect.
- **Fix:** A failed write is continued where it stopped, while later records wait. A partial last line of a newly opened file gets its newline. Truncation was rejected, because log shippers then read the file again.
- **Test:** `TestFullDiskLosesAndDamagesNoAccessRecord`, `TestPartialLineOfACrashDamagesNoLaterRecord`, `TestCloseCountsTheRecordsThatAFullDiskHasNotTaken`.
- **Cost:** Up to 64 MiB of memory while the disk is full.
