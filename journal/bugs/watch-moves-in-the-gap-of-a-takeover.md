# A Watch that moved in the gap of a takeover restarted the older publisher

- **Found by** a model tester: 5,000 takeovers on slow links, and a drain 0.6 s later.
- **How it showed:** 2,952 names started with the standby, ended a second later, and started with the winner.
- **Cause:** The previous relay had ended the standby, but a replaced stream started nothing. The next relay had yet to see the takeover.
- **Fix:** A replaced stream starts a publication that is newer than the one which it has last ended. The case then had no further restart.
- **Test:** `TestWatchThatMovesInTheGapOfATakeoverStartsOnlyTheWinner`
