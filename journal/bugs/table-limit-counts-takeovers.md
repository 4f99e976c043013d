# The limit of the table refused a publisher that moved

- **Found by** independent model testers of the core and of the operator's tools.
- **How it showed:** With `max-broadcasts` at twice the peak, a drain lost half of 10,000 names. After a crash, 800 of 900 names were refused although none was live.
- **Cause:** The limit and the share of a credential counted expired publications and those that were being taken over.
- **Fix:** Neither counts an expired publication or the second one of a name.
- **Test:** `TestTakeoverNeedsNoCapacity`, `TestExpiredPublicationsCountOnlyOnceTheyReturn`, `TestPublisherOfHalfOfTheTableCanMoveToAnotherRelay`. `FuzzNode` now applies the limit to the counted publications, and four times the limit to all.
- **Cost:** A table can hold up to four times `max-broadcasts` publications that have not ended.
