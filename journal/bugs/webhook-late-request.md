# A request that the backend applied after its retry left a name listed

- **Found by** an independent model tester.
- **How it showed:** A start was applied after 17 s, so after its retry and the end. The documented handler kept the name for good.
- **Cause:** The command forgot a request at its timeout, and the handler checked neither its ID nor its time.
- **Fix:** The handler checks both. For backends with the earlier handler, the request stays open, and a late success is followed by the latest event of each name that it can have undone.
- **Test:** `TestWebhookRepairsARequestThatIsAppliedAfterItsRetry`.
- **Cost:** A backend that answers such a request with 2xx can get an event twice. Behind a proxy that answers for a slow backend, only the new handler helps.
