# `Subscribe` at `moq-relay` missed the frames of an outage without an error (reduced)

- **Found by** an independent model tester of the clients, who once lost 19 frames around a reconnection of the publisher.
- **How it showed:** With the unmodified `moq-relay` 0.17.10, each of 12 cuts of 3 or 6 s between a publisher and its relaymesh relay cost 20 to 129 frames. Nothing was logged.
- **Cause:** `moq-relay` does not tell a departure from an outage, so a gap between two publications never counted as a loss there.
- **Fix:** It counts if the first publication was silent for 1 s before its end, as it is before every timeout. All 10 cuts were then reported, and none of 4 crashes that another publisher followed.
- **Test:** `TestGapAfterAnOutageAtAnotherImplementationIsALoss`.
- **Cost:** An unfinished group counts as a loss even if it had no further frame, as in 3 of 10 pauses. So does an idle publisher's departure if the next one begins at a higher group.
- **Still open,** with no attempt: the missed groups are not fetched, because `moq-relay` ignores a start group while it has a subscriber without one.
  A gap at a move without a silence is not reported, since it looks like the restart of `TestRestartAtAnotherImplementationIsNoLoss`.
