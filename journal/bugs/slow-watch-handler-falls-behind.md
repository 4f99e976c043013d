# A slow `Watch` handler fell behind without bound

- **Found by** an independent model tester of the clients.
- **How it showed:** With 0.7 s per call and five changes a second, ends came 15 s late after 45 s. A drain then restarted every live name.
- **Cause:** The handler was called between every two lease reports, which come twice a second, so a backlog never shrank.
- **Fix:** All input of one read causes one call.
- **Test:** `TestBacklogOfLeaseReportsCausesFewWatchHandlerCalls`.
- **Cost:** The client's mutex is held for up to 64 KiB of announcements instead of 256 messages.
