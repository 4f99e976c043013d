# A completion just before the end does not cross moq-relay or an earlier release

- **Found by** an independent model tester of frame delivery.
- **How it showed:** 20 tracks completed just before `Shutdown`, with `moq-relay` or `de8415a` on the path. Every frame arrived, and none of the 20 `Subscribe` calls returned.
  An independent model tester of the clients later published at `moq-relay`: a completion took 6 s, and was lost with an end after 1, 2 or 3 s, but not after 4 s or more.
- **Cause,** by reading: FIN follows the last write by 0.5 s for a subscriber without delivery reports. The end of the broadcast overtakes it, and such a relay then does not pass the completion on.
  It is the rest of [an earlier bug](completed-track-never-returns.md).
- **Failed attempts:** Relays told the publisher that a subscription leads to a relay without reports, and it delayed that end by up to 3 s. `Subscribe` then returned behind an earlier release.
  Independent model testers showed worse bugs, first with the delay in `Unpublish` and then in `Close` and `Shutdown` alone: an end after 7.1 s if the origin crashed, lost frames in a drain,
  and a reappearance if a successor came and left meanwhile. Both were undone.
- **Why it stays:** No end may be delayed, and an earlier release passes on neither FIN nor a reset code after it. An error after every departure behind such a relay would keep `Subscribe` from following a later restart.
  `moq-relay` holds a completion for the subscription's maximum latency (`tail::grace` in `moq-net`), and an end 4 s later still overtook it.
  An empty last group could carry the completion without a delay. That was not built: `moq-relay` gives a new subscriber only the last group of a completed track, and a foreign publisher's empty group would pass for a completion.
- **Test:** `TestCompletionJustBeforeShutdownCrossesTheSecondRelease` and `TestCompletionJustBeforeShutdownCrossesAnExternalRelay` are expected failures.
