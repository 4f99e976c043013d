# `subscribe` at `moq-relay` failed when that relay lost the publisher

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** After a pause, a cut or a crash of the publisher, or a cut of the link to it, `subscribe` exited with 1 for a reset with code 0.
  With the publisher at that relay, 16 of 32 pauses and cuts of 3 or 6 s did that.
- **Cause:** `moq-relay` resets its subscribers with code 0 when their source's session fails, which is also the code of a failed track. If the reset preceded the Ended, it became the result.
  If a new publisher had come before the old one's timeout, no Ended followed at all, or its groups continued the subscription, which failed for a reused group number.
- **Fix:** After a SUBSCRIBE_OK without a publication tag, that reset is final only for a subscription without frames whose name stays announced for 0.5 s. Otherwise `Subscribe` subscribes again.
  A reused group number then counts as a loss. None of 38 such faults ended `subscribe`.
- **Tests:** `TestResetBeforeTheEndAtAnotherImplementationIsARestart`, `TestUnannouncedChangeOfPublisherAtAnotherImplementationIsFollowed`, and
  `TestViewerAtAnExternalRelayOutlastsAnOutageOfItsPublisher` in `interop/moqrelay`. `TestFailedTrackAtAnotherImplementationFailsSubscribe` shows that a failed track still fails.
- **Cost:** At such a relay a refusal with code 0 is reported 0.5 s later, or not at all if the broadcast ends within that time.
  The frames of a publisher that `moq-relay` does not announce have the previous publication ID.
