# A Go publisher's restart at `moq-relay` could lose its first group

- **Found by** a model that ran `TestNewFirstGroupAfterAForeignRestartIsDelivered` under load, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** In 5 of 96 runs, a publication started 0.7 s late, without its first group, and with an ID that was one generation too high.
- **Cause:** A query had shown the previous generation before its announcement, and its stream was watched like that of a reroute. The Ended of the next restart on it counted as a restart, and so did its announcement.
- **Fix:** A query that shows another generation is not watched. None of 120 runs failed.
- **Test:** `TestEndOnAQueryThatShowedANewGenerationCountsNoFurtherRestart`.
- **Cost:** None measured.
