# Current ends counted as the backlog of an outage

- **Found by** an independent model tester of the core. de8415a does not have it.
- **How it showed:** A session replaced 20 of its 2,000 names every 250 ms. After an outage of 6 s its permanent names were missing for 20 s, and for 13 s with `@moq/net` and 1,500 names.
- **Cause:** Listed names [wait while ends arrive in bursts](bug-listing-revives-replaced-publication.md), whenever the client wrote those.
- **Fix:** An end does not count if the listing has the end of the same name between the same two reviews. The client wrote it after the listing began, so the announce stream has no older end left.
- **Rejected:** A delivery report, since a backlog can cause one. Comparing only the counts of ends, since current ends on the listing would hide a backlog of others.
- **Result:** The names return after 0.9 s and 1.2 s.
- **Limit:** Bursts still count if one stream always delivers them a review later than the other (`TestListedNameReturnsInTimeIfTheListingRepeatsEndsLate`, expected to fail). With 8% loss at a round trip of 400 ms and 1,000 replaced names, the others were still missing after 15 s in 18 of 38 runs, instead of 25.
- **Test:** `TestBurstsOfEndsDelayAListedNameUnlessTheListingHasTheSameEnds`.
- **Cost:** A hash per end until the next review.
