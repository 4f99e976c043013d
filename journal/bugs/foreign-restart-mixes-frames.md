# A name that restarted at moq-relay delivered its new frames under the old ID

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** A Go publisher published a name again without a pause. In 30 of 30 restarts its new catalog arrived under the old publication ID.
- **Cause:** The first hop is unchanged, so `moq-relay` takes the restart for a change of route and continues its subscriptions from the new source (`source_closed` in `model/front.rs` of `moq-net` 0.3.18).
- **Fix:** The announcement of the restart ends the relay's subscriptions to that name. Groups that overtake it are [a separate bug](groups-overtake-foreign-restart.md).
- **Failed attempt:** Without a wait for that announcement, 0 to 7 of 30 restarts still mixed frames in five runs: a publisher on the host of `moq-relay` answers so fast that both arrive together.
- **The reverse mix:** Another independent model tester then saw the old last group under the new ID in 14 of 20 restarts, because `moq-relay` still had it cached.
  The relay now discards its subscriptions of the first 0.7 s, and requests all but their first group again. Without that request a viewer got 4 of 20 frames (`TestOnlyTheFirstGroupAfterAForeignRestartIsSkipped`). Retrying during that time failed in three of four runs, because `moq-relay` fetches new groups only while a subscription stays open.
- **Tests:** `TestFramesOfARestartedForeignNameDoNotContinueItsSubscriptions` and `TestCachedGroupsOfARestartedForeignNameDoNotPassAsTheNewOnes`.
- **Cost:** After a restart without a pause, the first frame is 0.7 s late, and the first group is skipped even if it was new: that viewer got 18 of 20 frames in three of four restarts.
- **Idle tracks:** The model that fixed the overtaking groups saw the old group under 8 of 15 new IDs when the subscription came later than 0.7 s: `moq-relay` keeps an idle track for 30 s (`TRACK_IDLE_LINGER` in `model/origin.rs`).
  The rule now also covers the first subscription to each track that the link has had in that time (`TestCachedGroupsOfAnIdleTrackDoNotPassAsTheNewOnes`).
- **The Go package** avoids both mixes with [a new hop ID](foreign-restart-skips-first-group.md).
- **Still open** for other publishers: the old last group passes if the first new one takes over 0.7 s (`TestCachedGroupOfASlowForeignPublisherDoesNotPassAsANewOne`), or if only another subscriber of `moq-relay` had the idle track.
  Dropping a single group is no fix. Whether `moq-relay` keeps the tracks depends on whether `run_front` runs between the Ended and the Active, which no message shows.
  A cached catalog and the only group of the new catalog therefore arrive as the same bytes, and `position_cursor` in `lite/publisher.rs` states no group in SUBSCRIBE_OK.
- **Further options,** from the source of `moq-net` 0.3.18. None was built:
  - A request that avoids the cache. It is keyed by the path and the subscriber's hop (`FrontKey` in `model/origin.rs`), and a session fixes that hop once.
  - A comparison with the previous publication's last group. The border may never have had that, and a publisher usually repeats its catalog byte for byte. To withhold it would stop those viewers.
  - A query before each group. It shows no restart that has yet to reach the neighbor, so it adds a round trip to every group and leaves that case open.

  In the expected failure above, the border gets the same input as in `TestForeignPublisherThatStartsANameAgainCausesOneRestart` but for a payload that it has never seen, and that test requires the frames.
