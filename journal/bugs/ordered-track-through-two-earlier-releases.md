# An ordered track lost its order behind 0.3 and then 0.4

- **Found by** a model tester of recorded histories.
- **How it showed:** On a chain of a current relay, 0.3, 0.4 and a current relay, `subscribe` printed lines out of order after a link cut of 2.2 s. With a blocked output it skipped 40 lines, and `publish` exited with 0.
- **Cause:** Only the adapter next to 0.3 read [the mark in the log's ID](ordered-track-through-the-previous-release.md). A relay of 0.4 in that position describes the log as unordered, and later nodes believed it.
- **Fix:** Each node reads the mark when it stores the header of a partial log, which every log behind 0.3 is. A header that is not partial is the publisher's own, so a random ID of an earlier publisher changes nothing on other routes.
- **Test:** `TestOnlyAPartialLogTakesItsOrderFromItsID`.
