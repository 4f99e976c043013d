# Current ends count as the backlog of an outage (open)

- **Found by** an independent model tester of the core. de8415a does not have it.
- **How it showed:** A session replaced 20 of its 2,000 names every 250 ms. After an outage of 6 s its permanent names were missing for 20 s, and for 13 s with `@moq/net` and 1,500 names.
- **Cause:** Listed names [wait while ends arrive in bursts](listing-revives-replaced-publication.md), whenever the client wrote those.
- **Failed attempt:** An end did not count if the listing had the end of the same name between the same two reviews. The names returned after 0.9 s and 1.2 s. It was undone because [ended names reappeared](queued-ends-count-as-current.md), which is worse than a late start. It also did not help if one stream always delivered the ends a review later than the other: with 8% loss at a round trip of 400 ms, names were still missing after 15 s in 18 of 38 runs, instead of 25.
- **Rejected:** A delivery report, since a backlog can cause one. Comparing only the counts of ends, since current ends on the listing would hide a backlog of others.
- **Tests:** `TestListedNameReturnsInTimeIfTheListingHasTheSameEnds` and `TestListedNameReturnsInTimeIfTheListingRepeatsEndsLate` are expected failures.
