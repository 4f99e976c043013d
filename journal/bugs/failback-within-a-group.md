# After a failback, frames resumed within a group

- **Found by** a model tester that wrote none of the code.
- **How it showed:** After a takeover of 16.5 s, the first frame of the returning publisher had the index 9 to 14.
- **Cause:** The open group was repeated only if the client still cached it.
- **Fix:** It is requested again.
- **Test:** `TestFailbackRepeatsAnOpenGroupThatTheViewerNoLongerCaches`.
- **Cost:** Part of one group crosses the link twice.
