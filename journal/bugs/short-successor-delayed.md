# A short successor of a crashed publisher was 15 s late

- **Found by** a model tester that wrote none of the code.
- **How it showed:** Its only frames arrived after 14.9 s. In a soak, a failure was likewise returned 9 s late.
- **Cause:** A successor that had ended muted no predecessor, and results wait for those of earlier logs.
- **Fix:** Such a successor mutes a predecessor that makes no progress. The result of a failed log overtakes those of muted ones.
- **Test:** `TestCrashedPublisherDelaysAShortSuccessorOnlyBriefly`, `TestFailureDoesNotWaitForTheResultOfACrashedPredecessor`.
- **Cost:** Those logs then get no report, and count as `unknown`.
