# An ended name returned in `Watch` when it and its publisher moved

- **Found by** a model tester that checked a record against the promises.
- **How it showed:** In a drain with 20,000 names, 12 to 51 names started again up to 0.6 s after their only publisher had ended them. Version 0.4 has it too.
- **Cause:** The previous relay had reported the departure, and the client applied it to a start from the next relay. It recorded that relay as the reporter of the end, and so trusted its fallback to the publication from before the move.
- **Fix:** An end from a tombstone has no reporter, so the next start needs a lease from after it.
- **Test:** `TestWatchStartsNoEarlierPublicationAfterAnEndThatOnlyThePreviousRelayHad`
