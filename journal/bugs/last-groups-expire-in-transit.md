# Groups of a completed track expired while a slow link delivered its newest one

- **Found by** a model developer, in a test that failed once in about 100 runs.
- **How it showed:** `ErrFramesMissing`, although the origin had every group and the link made progress.
- **Cause:** The receiving relay evicted an unfinished group after 15 s without data for that group.
- **Fix:** A track whose end is known evicts only for its size limits.
- **Test:** `TestGroupOfACompletedTrackOutlastsTheCacheDurationBehindTheNewestOne`.
- **Cost:** None measured.
