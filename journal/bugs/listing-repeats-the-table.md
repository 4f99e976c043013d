# Names that were published again made their client repeat its table

- **Found by** an independent model tester of the core, before any release had it.
- **How it showed:** A publisher of 5,000 names published 10 of them again each second, over 2 Mbit/s with 2% loss. A tenth of its frames were lost. On an uplink that media filled, such names were missing for 16 to 21 s.
- **Cause:** A listing asked for the common prefix of the names in question, which was the whole table. A name outside that prefix waited until the listing had ended.
- **Fix:** Up to 256 names are requested on a stream each. A listing is replaced as soon as no name in question depends on it.
- **Result:** The frames are at most 1 s late instead of 5 s, and none of 2,000 starts took over 1.4 s.
- **Test:** `TestFewStandbysOfALargeTableAreListedByName`. `TestCongestedPublisherOfALargeTableRepublishesNamesInTime` covers the streams.
- **Cost:** Those streams share the client's stream credit with subscriptions, each for a round trip.
