# A publisher's move restarted its names in a slow `Watch`

- **Found by** a model tester.
- **How it showed:** The origin of 20,000 names drains. A `Watch` with a round trip of 300 ms and 1% loss ended up to 14,000 of them. A `Watch` of 40,000 names at 2 Mbit/s that moved together with their publisher ended 11,000.
- **Cause:** A move changes a name's origin and publication ID, which identify its lease. The relay stopped reporting the previous origin while the repeated Actives were still queued. The stream of IDs listed only the new IDs, which the client did not know.
- **Fix:** A stream keeps reporting the previous origin until its repetitions are sent, with the oldest evidence of the publishers that have moved. Those that have stayed at a lost origin get leases of their own. The stream of IDs also lists the publications that a broadcast continues. Both are at the relay, and need no new message.
- **Test:** `TestMoveOfAPublisherRestartsNoNameInASlowWatch`, `TestSlowWatchThatMovesWithItsPublisherRestartsNoName`. `TestLeaseOfMovedNamesCoversNoPublisherThatHasStayed` and `TestLeaseOfMovedNamesEndsWithTheirPublisher` guard the 5 s.
- **Cost:** A stream of IDs has two IDs for a name that has just moved.
- **Limit:** After an origin's crash the names return with leases of 3.3 s. A backlog of 1 s on the link and a further cut of 0.4 s just then still end them.
- **Failed:** One lease for all moved names, at the age of the oldest. A name that its publisher ended at the next relay could return to the lost origin for the rest of its lease, and aged all others with it: 1,462 false ends in about 1 of 60 runs. Up to 256 lagging names now get leases of their own, and 484 runs had none.
