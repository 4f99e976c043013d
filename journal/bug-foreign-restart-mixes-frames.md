# A name that restarted at moq-relay delivered its new frames under the old ID

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** A Go publisher published a name again without a pause. In 30 of 30 restarts its new catalog arrived under the old publication ID.
- **Cause:** The first hop is unchanged, so `moq-relay` takes the restart for a change of route and continues its subscriptions from the new source (`source_closed` in `model/front.rs` of `moq-net` 0.3.18).
- **Fix:** The announcement of the restart ends the relay's subscriptions to that name. Each group of a foreign publication waits 10 ms for such an announcement.
- **Failed attempt:** Without the wait, 0 to 7 of 30 restarts still mixed frames in five runs: a publisher on the host of `moq-relay` answers so fast that both arrive together. With it, none did in five runs.
- **The reverse mix:** Another independent model tester then saw the old last group under the new ID in 14 of 20 restarts, because `moq-relay` still had it cached.
  The relay now discards its subscriptions of the first 0.7 s, and requests all but their first group again. Without that request a viewer got 4 of 20 frames (`TestOnlyTheFirstGroupAfterAForeignRestartIsSkipped`). Retrying during that time failed in three of four runs, because `moq-relay` fetches new groups only while a subscription stays open.
- **Tests:** `TestFramesOfARestartedForeignNameDoNotContinueItsSubscriptions` and `TestCachedGroupsOfARestartedForeignNameDoNotPassAsTheNewOnes`.
- **Cost:** 10 ms at the start of each such group. After a restart without a pause, the first frame is 0.7 s late, and the first group is skipped even if it was new: that viewer got 18 of 20 frames in three of four restarts.
- **Still open:** If the announcement's packet is lost, the groups that overtake it pass as the old publication's. A group names no publication and QUIC does not order streams, so no wait is always long enough.
  `TestGroupsThatOvertakeAForeignRestartAreNotForwarded` is expected to fail. Likewise, the old last group passes if the first new one takes over 0.7 s.
  With 3% loss and 800 groups a second, a further independent model tester saw 370 to 500 frames per track under an ID of two or three restarts earlier, in 3 of 17 runs. That delay was not traced.
