# One large publisher ended other tenants' names at Go clients

- **Found by** independent model testers of the core and of access control.
- **How it showed:** When a publisher of 150,000 names became slow or silent, 3,300 `Watch` calls for other names had up to 17,232 false ends.
- **Cause:** Each lease report of each stream visited all lagging publications of the origin, under the relay's mutex.
- **Fix:** All streams share one summary per origin for 50 ms. A report visits the smaller of the lagging publications and the stream's own.
- **Test:** `TestLeaseReportDoesNotVisitTheLaggingPublicationsOfOtherPrefixes`.
- **Cost:** A reported lease can be 50 ms older.
