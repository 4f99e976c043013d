# A publication that ended before its acceptance delayed the next one

- **Found by** an independent model tester of the fixes for last frames.
- **How it showed:** After two restarts within 200 ms, the first frame took 2.3 s instead of 0.8 s.
- **Cause:** A regression. Each relay tried to resume the refused track, and waited 0.5 s before it passed the next refusal on.
- **Fix:** A track that was refused and never accepted ends at once with its publication.
- **Test:** `TestSubscriptionThatIsRefusedAtTheEndIsNotResumed`.
- **Cost:** None measured.
