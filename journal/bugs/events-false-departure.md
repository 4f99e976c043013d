# A live publisher ended with the cause `departure`

- **Found by** an independent model tester.
- **How it showed:** After a change of relays, the end of an older publication was output for the newer one.
- **Cause:** An end applied to the name, whichever publication it was about.
- **Fix:** An end applies only to its own publication.
- **Test:** `TestSeveralStreamsOutputEachChangeOnce`.
- **Cost:** None known.
