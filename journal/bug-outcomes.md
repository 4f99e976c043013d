# Outcomes of bugs

## The bugs of 0.4 (d9f5f8de)

A reference names a report by model testers or a model reviewer, and the number of a find in it. K and L are bugs that 0.4 had already recorded. Names in lower case are their reproductions on real processes.
`core`, `clients` and `operator` are three later reports on 0.4. Those that end in `fixes` are on the fixes below.

### Announcements

| Reference | Outcome | Evidence |
| --- | --- | --- |
| `announcements` 1, 2 | Fixed; one remainder is open beside 0.3 and 0.4 | `TestMovesAndRestartsReuseNoIDAndKeepAllRanks`, `TestIDThatTheNextProcessReusesGetsItsNewName`, `TestIDThatIsReusedDuringAPartitionGetsItsNewName`, `TestTablesWithStandbys`. `standby-rolling-restart` and `standby-reuses-ids` pass, also with the origins or the receivers on 0.4, and with receivers of 0.3. Open: `TestMiddleStandbyReusesNoIDOfAnEarlierProcess`. |
| `announcements` 4; K31 | Fixed | `TestStandbyKeepsItsRankThroughManyMoves`; `standby-move-takes-over` and `k31-standby-id-collision` pass. |
| `announcements` 5 | Fixed | `TestMoveDoesNotUndoATakeoverInTransit`; `move-undoes-takeover` passes, also with the old origin and the distant relay on 0.4. |
| `announcements`, the lead on `isTableComplete` | Fixed | `TestStandbyThatMovesToARelayWithoutItsClaimsStaysAStandby` |
| `announcements`, the lead on `findRun` | Fixed if the publisher ended the name | `TestStandbyThatEndsItsNameAndPublishesItAgainTakesOver`. A new process under the same hop ID that never ended it is a move: [the two histories](publisher-moves.md#what-stays-open). |
| `versions` 7 | Fixed | `TestStartPassesATableWhateverTheWallClockOfItsOrigin`; `slow-clock-delays-start` passes, with 137 ms. |
| K27 | Fixed for `Watch`, and for other subscribers if the winner returns first; else open | `TestRestartedRelayShowsNoTakeoverByItsReturningStandby`, `TestWatchSeesNoRestartWhenAStandbyReturnsToItsRelay`, `TestMoveDuringATransitCrashIsNoRestart`; `k27-shared-relay-restart` passes. Open: `TestRestartedRelayDoesNotAnnounceAStandbyThatReturnsFirst`. |
| K30 | Fixed for current relays; open beside 0.3 | `TestMoveDuringATransitCrashIsNoRestart`. 0.3 passes no runs on: `TestStandbyWhoseClaimHasCrossedTheReleaseKeepsItsRank`. Seed 940000467 still fails, and 940000840 passes. |
| New, from the family `ranks`: a returning standby passes other standbys; a crashed relay's publication starts after the end of its run; a former standby ends in a short fault | Fixed | `TestStandbyThatReturnsToItsRestartedRelayKeepsItsRank`, `TestRanksThatWereOnceLost`, `TestLostSessionDoesNotStartAfterTheEndOfItsRun`, `TestAnnouncedStandbyOutlastsAFault` |
| K23 | Not reproduced, but for one seed that is K29 | `second-cut` 240600138 and `lost-end` 300250521 pass with 200 run seeds each. 220250145 has 15 of 17 relays on 0.3, and fails with 1 of 200. |
| K26 | Fixed, by the renewals during a drain | `TestLeaseRunsFromTheExitOfADrainingRelayAtAnyRoundTripOfThePublisher`. `moq-cli` 0.14.10 with 2.2 s of downtime restarted in 3 of 4 protocol versions on 0.4, and in none now. A downtime beyond the lease still restarts. |
| K29 | Open, not attempted | `TestRecordedSchedulesOfKnownIssues` |
| K33 | Open, not attempted | `TestRetransmittedStartReachesTheDrainingRelayFirst`. The move of a slow table to 0.3 has no test. |
| K88 | Open, not attempted | `TestManyStandbysOfALargeTableDoNotWaitForItsListing`, `TestManyGatedNamesOfAPlainPublisherOnASlowUplinkStartInTime` |
| K89 | Open, not attempted | No test, since it has no trace. |
| K90 | One cause is fixed; open | `TestOriginRequestsFewestHopsAfterItsPathHasImproved` (13 of 250 run seeds before, 0 of 400); `general-42002537` now passes too. Open: `TestStartAtTheHopLimitIsTimely`. |
| K91 | Fixed down to the rate of unmixed meshes; the rest is open | `TestStartAfterACutOfALongPathThroughTheReleaseIsRarelyLate`. `short-cut` 2849 and 3288 failed with 79 and 54 of 1,000 run seeds, and now with 6 and 4. The line of 2849 fails with 5 on 0.3 alone, and with 2 on current relays. Open: `TestStartAfterACutOfALongPathThroughTheReleaseIsTimely`. |
| `general` 77163473 (false end) | Fixed | `TestWaitForTheFirstPingAnswerIsNoOutage`. The reduced schedule failed with 318 of 3,000 run seeds, and now with 0 of 2,000. |
| `general` 77095815, 77125014 (start of an ended publication) | Fixed; one remainder is open | `TestTakeoverStartsNoEndedPublicationOfAStoppedOrigin`, `TestTakeoverStartsNoEndedPublicationOfAnOriginThatHasJustStopped`. Open if the origin has marked the publication as unconfirmed: `TestRecordedSchedulesOfKnownIssues/general-85186771`, 2 of 3,000 seeds instead of 35. Its recorded pause is 400 ms longer, so that it fails reliably. |
| `general` 81015647 (new; reappearance) | Fixed | `TestPingThatEndsTheLagOfASlowSessionPassesNoGate` |
| `second-cut` 70011883 (new; false end with 5 of 600 run seeds) | Fixed | `TestSmallGainFromADetourOutlastsASecondCut`; 0 of 2,000 |
| `slow-standby` 1857 (new; a publication never starts behind 0.3) | Fixed | `TestProbesLetASlowPublisherOfTheReleaseRecover`; 4 of 1,500 run seeds before, none now |
| `general` 85094074 (new; late start, also at cd6d6e41) | Open, not attempted | `TestRecordedSchedulesOfKnownIssues/general-85094074` |
| `general` 85039121, 85018361 (new; by their traces gaps of the checker) | Open, not attempted | `TestCheckerAcceptsEvidenceFromADrainingOriginAfterACut`. The second has no test: none of 3,000 other run seeds repeats it. |
| New: second restart after equal IDs behind a backlog | Fixed | `TestEqualIDsRestartOnceIfTheClaimOfTheReplacementIsLate`; the case passed in one run |
| New: second restart after a late reroute in a takeover's gap | Fixed | `TestLateRerouteInTheGapOfATakeoverCausesNoSecondRestart`; the same run |
| K92 | Fixed | `TestRecordedSchedulesPass/standby-after-a-pause` |
| K93 | One cause is fixed; the others are open | 1100009820: `TestSnapshotCrossesALineWithoutARoundTripPerLink`. 1300028188 and 1200051777 are on paths at the hop limit, as in K90. In 1200083764 relays of 0.3 delay a snapshot by 1 s, twice. 220302415 and 1400000009 pass with 200 run seeds each, and 1200035205 with its own. |
| K94 | Open, not attempted | `TestAnnouncementIsTimelyAfterExtremeRateDecrease` |
| `core` 8 | Fixed (the undone fix is restored) | `TestTableIsNotCompleteBehindAReleaseThatHasJustStarted`. Its case on real processes was not run again. |
| The new families and 200,000 schedules | Open: 6 of 165,000 fail | On 0.4, `standby-restarts`, `standby-partitions` and `slow-subscribers` fail in 5, 3 and 4 of 16 schedules. The sweep was at 6201c433, before the move marks: 28,120 of current relays had 3 failures, all of `ranks` and fixed since; 4,932 with 0.4 had 3, each with origin and receiver on 0.4; 3,510 with 0.3 had none. [The last sweep](final-check.md#simulated-schedules) is of 8757017f. |
| `announcements` 3 | Fixed | `TestStartsAndEndsAlternateAndConvergeWithAnyBacklog` (moq-lite-04 to 07, leased, MoQT, events); `takeover-during-initial-table` and `takeover-behind-queued-starts` pass |
| `history` 3 | Fixed | `TestWatchStartsNoHeldPublicationOnEvidenceFromBeforeALaterEnd`, `TestWatchReplacesAPublicationOnlyOnEvidenceFromAfterItsEnd`; `watch-reappearance` passes |
| K9, K99 | Fixed | `TestTakeoverStartsNoNameWhosePublishersLeftBeforeItsEnd`, `TestTakeoverStartsNoNameAfterBothDepartures`; `k9-takeover-after-departures` passes. Relays of 0.3 and 0.4 keep the defect for their own subscribers (allowance `release-takeover`). |
| L1 | Fixed, but not confirmed at scale | The cause is that of K9. [Six runs](standbys-at-600-relays.md) had no reappearance, but neither had five of 0.4. |
| K1 | Fixed | `TestDelayedEndPassesNoGateOfAnyRelay` (strict), `TestStandbyPassesNoGateThatFollowsItsConfirmation`; `k1-delayed-end` passes. Not for a client without echoes that has over 256 names, or whose answers take over 875 ms. |
| K97 | Open | Fixed where the origin knows another publisher of the name (K1). For an only publisher the same rule would ask every client of a busy relay all the time: `TestDelayedEndPassesNoGateThatAnExpiredLeaseHasSet`. The unbounded 5 s are K8. |
| `review` A1 | Fixed | Up to 15 s of lateness: `TestMoveWhoseClaimWaitsBehindABacklogEndsNothing`, `TestMovesWhoseClaimsOutlastTheLeaseEndNothing`. Not for a move to a relay that lacks the previous publication. Beyond 15 s it is open: `TestMoveWhoseClaimOutlastsItsMarkEndsNothing`. |
| `review` A2 | Fixed | `TestLateRelayEndsNoNameWhosePublisherMovesAfterACrash`: 3,956 false ends before, 0 now |
| `review` A4 | Fixed | As K9 |
| `limits` 9 | Fixed | `TestViewerCannotRestartABroadcast`; `viewer-restarts-broadcast` passes |
| `clients` 2 | Fixed | `TestWaitForRetransmissionsEndsWhenTheClientHasRead`, `TestStalledViewerHasTimeToReadTheLastGroupsBeforeFIN`; `websocket-stall-at-completion` passes |
| `clients` 5 | Fixed | `TestSlowHandlerOfAnExpiryEndsNoRenewedName`, `TestSlowHandlerDuringAFailoverEndsNoRepeatedName`; `slow-handler-false-ends` passes |
| `core` 1 | Fixed | `TestMoveOfAPublisherRestartsNoNameInASlowWatch`; `publisher-move-slow-watch` passes |
| `core` 2 | Fixed | `TestSlowWatchThatMovesWithItsPublisherRestartsNoName`; `watch-moves-with-publisher` passes |
| `core` 9 | Fixed for up to 341 `Watch` calls of a client | `TestDrainRestartsNoNameOfManySmallWatches`, `TestManySlowWatchesLoadTheirTablesWithoutAnEnd`; `many-watches-move` passes |
| `core` 5 | Fixed | `TestOutageOfALargePublisherDelaysNoOtherEventInWatch`; `lease-report-delays-ends` passes (5.7 s to 0.14 s) |
| K12 | Fixed | `TestEndThatIsLostDuringADownlinkCutIsInTime`, and the two former expected failures of internal/transport/liveness; `k12-downlink-cut` passes (7.3 s to 3.5 s) |
| `core` 6 | Fixed | `TestListingsOfTheRelayDoNotExhaustAPublishersRate`; `listing-rate-limit` passes (7.8 s to 0.13 s) |
| `core` 7 | Fixed | `TestPublisherJustBelowTheAssumedRoundTripRecoversFromALoss`; `slow-publisher-distant-relay` passes (18 s to 1.1 s) and so does `slow-publisher-short-cut` |
| K8 | Open, not attempted | The three expected failures of interop/js/congestion_test.go |
| K24 | Open | Its main cause is fixed (`TestNameThatEndsInTheFirstOfTwoOutagesAfterALostPingEndsInTime`): 2 instead of 9 late ends in 720 random sessions. Without the timeout of a hold there were no fewer, and 100 of 180 congested sessions had false ends. Expected failure: `TestNameThatEndsInTheFirstOfTwoOutagesEndsInTimeAfterALateAnswer` |
| The lead of `core` on a reappearance in `Watch` (seed 12) | Open, not attempted | By its description the end was in transit when the standby left |
| `late fixes`, a fallback of 0.3 (regression of 3952fe24) | Fixed | `TestPublisherMovesToAPlainRelayOnlyAfterALastingIsolation`; `short-peer-cut` and `short-uplink-cut` pass (one run each) |
| `late fixes`, `successor-after-crash` (regression of c5bea9be) | Fixed | `TestSuccessorStartsInTimeInAWatchThatFailsOver`; the case passes (first frame after 3.3 s instead of 6.3 s; 0.4: 3.0 s), and `k27-shared-relay-restart` still does. The hold remains if `Watch` returns to the same address, so also behind a load balancer. |

A slower cold table, and 80 excess restarts in one of [those runs](standbys-at-600-relays.md), are new and open, without a test.
[A late foreign successor](bugs/foreign-successor-is-late-after-the-gap.md) is fixed.

### Frames and the Go client

| Reference | Outcome | Evidence |
| --- | --- | --- |
| `frames` 1 | Fixed | `TestLaterLogDoesNotEraseTheResultOfAnUnansweredQuery`; `outage-before-first-frame` passes |
| `history` 1 | Fixed | `TestSuccessorSkipsNothingOfItsWaitForAPredecessor`, `TestMutedLogSkipsNothingWhileItAwaitsItsEnd`; `late-frames-skipped` and `successor-group-skipped` pass |
| `review` D, late answer | Fixed | `TestLateAnswerStartsAtTheGroupThatWasNewestAtTheCall`, `TestLateAnswerBesideThePreviousReleaseStartsAtAnEstimatedGroup`. Beside 0.4 the start is estimated and the result unverified. An answer within 1 s still counts as the state at the call. |
| `review` D, a relay's own delay | Fixed | `TestStallOfARelaySkipsNothing`, `TestPauseOfAProcessSkipsNothing`. A viewer's relay of 0.4 still skips. |
| `review` D, unread previous log | Fixed | `TestLateAnswerIsPrecededByTheLogsThatWereStoppedDuringTheWait`, `TestLateAnswerIsPrecededByALogThatWasCompletedDuringTheWait` |
| `review` D, refusal after the end | Fixed | `TestRefusalAfterTheEndOfTheNameGivesAResult` |
| `review` D, successor without a log | Fixed | `TestSuccessorWithoutALogDoesNotSuspendTheResult` |
| `history` 2 (`Subscribe`), `review` D, reconnections | Fixed | `TestTimeoutOfSubscribeCountsAcrossReconnections`; `reconnections-postpone-result` and `drains-postpone-result` pass |
| `review` D, followed cursor without a timeout | Open | `TestStalledRouteOfAnAnnouncedLogGivesAResult`. A probe every 15 s was costed (133,000 queries a second for 2 million idle subscriptions) and not built. |
| K35, K55 (`Subscribe`) | Fixed, as far as one lighter starved soak shows | Their known causes are the rows above. One starved soak (35 publishers, 100 busy loops, 132 s saturated, 556 calls) had no silent loss and no hang. The documented one with 70 publishers and 300 loops ran out of sockets in the harness. |
| `history` 8, L5 | Fixed | `TestCrashedPublisherDelaysAShortSuccessorOnlyBriefly`, `TestFailureDoesNotWaitForTheResultOfACrashedPredecessor`; `short-successor-delayed` passes |
| `frames` 4 (restart) | Fixed | `TestSlowHandlerFinishesAnOrderedLogBeforeItsSuccessor`, `TestOrderedSuccessorOfAnUnorderedLogSkipsNothing`; `ordered-slow-consumer-restart` passes |
| `frames` 9 | Fixed | `TestSlowUplinkLosesNoneOfManySmallGroups`; `slow-uplink-small-groups` passes |
| `history` 6 | Fixed | `TestLateObjectsOfALivePublisherFollowATakeover`, `TestLogThatIsMutedBeforeItsHeadIsKnownPassesItsRest`, `TestLogThatIsAnnouncedAgainBeforeACompletionPassesItsRest`; `late-frames-after-takeover` passes. |
| `history` 9, K46 (second half) | Fixed | `TestPublicationWhosePublisherHasLeftNeedsNoFurtherAnswer`; `false-delivery-unknown` passes. A publication that never answered still gives `unknown`, even if it had no frames: 4 of 3,178 calls of a soak with many takeovers. |
| `frames` 3 | Fixed | `TestSlowViewerSkipsGroupsThatASmallCacheHasEvicted`; `slow-viewer-high-bitrate` and `slow-viewer-full-cache` pass |
| `frames` 6 | Fixed | `TestSlowViewerOfAnOrderedTrackDelaysNoOther`; `slow-viewer-delays-others` passes (0.8 s; the uplink still carries 188 MB for 150) |
| `frames` 13 | Fixed | `TestStartGroupAppliesToTheLogAfterAStoppedOne`; `start-group-after-stopped-log` passes |
| `history` 7 | Fixed | `TestFailbackRepeatsAnOpenGroupThatTheViewerNoLongerCaches`; `failback-within-group` passes |
| K53, beyond one network delay | Open in part | Fixed for an outage downstream of the origin: `TestViewerGetsNoLogWhoseEndAnOutageHasDelayedUntilAfterItsCall`. In the last soak, two viewers still got a track that was completed 0.55 s before their calls while its publisher was reconnecting. That was not traced, and has no test. |
| K57 | Fixed | `TestRequestsThatReplaceEachOtherDoNotKeepAnUnconfirmedLocationAlive`; seed 602200092 passes |
| `clients` 4 | Fixed | `TestSubscribeInAWatchHandlerNoticesAnEndThatTheHandlerDelays` |
| `clients` 7 | Fixed by passing code 6 on at once | `lifted-block-resumes-ended-name` passes. The lead on a block at a transit relay was not rerun. |
| New, from the simulation and soaks | Fixed | A retried refusal without a result (`TestRecordedSchedulesOfSubscribeCalls`); a skip that erased a loss (`TestSkipDoesNotEraseAReportedLoss`); an ordered log that waited for absent groups behind 0.3 (`TestOrderedLogBehindAnAdapterDoesNotWaitForGroupsThatNeverExisted`); a wait for good after a crash behind 0.3 (`TestAssumedAbsenceDoesNotAnswerForAPublicationThatWasSilentWhileItLasted`) |
| `frame fixes` 2, 3 (regressions of the late answer) | Fixed | `TestLateAnswerBesideThePreviousReleaseStartsAtAnEstimatedGroup`, `TestLongWaitIsNoLossIfThePreviousLogEndedBeforeTheCall`; their four cases pass |
| A busy loop between two loops of a relay | Fixed | `TestQueryForAnAssumedHeadIsRepeatedOnlyAfterADelay` |
| New | Open | `TestLateAnswerAfterThePublishersExitFindsItsStart`: a needless `unknown` |
| `frames` 2 | Fixed | `TestPublisherStaysWhileAViewerFetchesWhatTheOriginHasEvicted`, `TestOriginKeepsAnAcknowledgedLogWhileItIsBeingRead` (one and two loops), `TestSchedulesWithEvictionsConfirmNoLostObject`; `publish-exceeds-origin-cache`, `shutdown-with-full-cache` |
| `frames` 2, siblings | Fixed for expired groups, for a start that both sides have evicted, and for a first request within 1 s; open for a later one | `TestPublisherOfAnOrderedLogStaysUntilNoViewerCanNeedItsExpiredGroups`, `TestRecordedSchedulesWithEvictions`; `long-ordered-track` and `slow-viewer-fails-publish` still pass. `TestRequestThatFollowsTheAcknowledgementOfAFullOriginLosesNothing`, `TestRerouteBetweenTwoRefetchesKeepsThePublisher`. Open: `TestOriginWithATrimmedLogAwaitsAFirstRequest` |
| `frames` 4, eviction | Fixed | `TestStalledConsumerOfAnOrderedLogLosesNothingAndDelaysNoPublisher`; `ordered-stalled-consumer` |
| `frames` 5 | Fixed | `TestLastFramesOfANameThatEndsInAnOutageReachItsOrigin`; `unpublish-during-outage`. Not if the origin never returns: see `clients` 3. |
| `frames` 7, `history` 5 | Fixed | `TestOrderOfALogCrossesADeliveryReport`; `ordered-lines-through-0.3`, `ordered-track-old-relay`. It needs a current publisher. |
| `frames` 8, and its lead on plain publishers | Fixed | `TestViewerGetsTheFramesThatFollowedAnAbandonedQuery`; `resubscribe-at-0.3`. The lead has the same code path, and was not run. |
| `frames` 10, and its lead on a long-lived `Producer` | Fixed | `TestLogIDsOfATrackDoNotRecurAndStateItsOrder`; `repeated-short-tracks` |
| `frames` 11 | Fixed | `TestPublishFailsAfterASignalIfLinesAreUnacknowledged`, `TestPublishFailsAfterASignalIfALineIsUnsent`; `publish-signal-exit-status` |
| `frames` 12 | Fixed | `TestUnpublishedProducerIsReleased`; `unpublished-producers-leak` |
| `history` 2, `Shutdown` and `Close`; `review` D, `Close` | Fixed | `TestReconnectionsDoNotPostponeTheResultOfAWriter`; `reconnections-postpone-shutdown` |
| `history` 4 | Fixed | `TestFormerOriginFindsAMovedLogBehindAnAdapter`; `resumption-stalls-old-relay` |
| `history` 10, false error; K47 | Fixed | `TestFailbackRevokesTheErrorOfARetainedLog`; `standby-shutdown-false-error`. It needs a current origin. |
| `history` 10, false success | Fixed for Go viewers on routes without an adapter; the rest is open | `TestViewerThatHasNotFollowedATakeoverDoesNotHideIt`, `TestFailedRouteDoesNotHideATakeover`, and a check in each media schedule (297 of 5,600 failed before); `takeover-shutdown-succeeds` and `standby-shutdown-false-error` pass. One soak with many takeovers: 1 report in 620 calls, whose viewer had returned and was then cancelled (49 in 1,401 before). Open: see the known issues. |
| `notice fixes` 4 | Fixed | `TestManyViewersOfOneClientRevokeNoNoticeOfAnother`; `failback nnnnn VIEWERS=40 VARIANT=cutlong` (and 300) now gives `ErrFramesMissing`. |
| `notice fixes` 1 | Fixed, but for a viewer that crashes | `TestViewerThatLeavesDuringATakeoverDoesNotFailTheWriterAfterAFailback`; `failback nnnnn VARIANT=leave` gives nil. |
| `notice fixes` 2 | Open: kept as a cost | Known issue; journal/bugs/confirmation-of-expired-ordered-groups.md |
| `notice fixes` 3 | Open | `TestLateFailbackBehindThePreviousReleaseLosesNoFrame`. A longer production cured takeovers of 3.5 and 6 s, but lost 99 frames instead of 19 at 10 s. |
| `history`, lead on `Unpublish` in a drain | Open | Reproduced, with its cause: `TestDrainingOriginDoesNotWaitForAViewerThatHasChangedItsRoute`; bugs/false-unknown-at-a-draining-origin.md |
| `frames`, leads on SUBSCRIBE_DROP and on names of 6 ms | Open, not attempted | Not run |
| K36 | Fixed in part | `TestPeerOfThePreviousReleaseGetsTheFirstGroupOfALogThatHasJustBegun`, `TestStallOfAPeerOfThePreviousReleaseAtATakeoverLosesNoFrame`. Silent losses: 25 of 40,000 schedules before, 3 of 50,000 new ones after, one of which was then fixed. Both ends of a simulated link are the current adapter, so the start behind a real relay of 0.3 that already has the log stays open. |
| New, from the simulation | Fixed | A start without a result (a hang), an erased refusal and skips in an ordered log after a late failback (silent losses), and a log that resumed without a start: `TestRecordedSchedulesOnDeliveryReports`, `TestRecordedSchedulesOfSubscribeCallsOnDeliveryReports`, `TestRecordedSchedulesOfSubscribeCalls` |
| K43, K44 | Open, not attempted | The cause of K44 is in the origin of 0.3. Neither has an expected-failure test. |
| K49 | Open, not attempted | The ID that shows a tail behind 0.3 still has 20 bits. Only the reuse of IDs is fixed. No expected-failure test. |
| L8 | Not reproduced | Two relays, a Go publisher and a Go viewer, 300,000 groups in 300 s of virtual time: the heap grew by 3.3 MB from 20 to 40 s, and by 0.6 bytes per group after that. |
| `clients` 1, `core` 3 | Fixed | `TestClientLeavesARelayThatBecomesIsolated`; `relay-becomes-isolated`, `restart-leaves-client-isolated`, `client-stays-at-isolated-relay`. Not for one host name with several addresses. |
| `clients` 3 | Open after an attempt | `TestShutdownJustAfterACrashOfTheOriginDeliversThroughAFallback`. Moving first delivered the frames, but started the name again after the call beside 0.3, in 5 of 6 runs: bugs/shutdown-after-a-crash-of-the-origin.md. |
| `clients` 6 | Fixed | `TestRefusedClientReturnsToItsOnlyRelayAlthoughThatIsIsolated`; `refused-client-avoids-only-relay` |
| `clients` 8 | Fixed for the cuts | `TestShortCutEndsNoNameAtADistantWebTransportWatcher`; `webtransport-watcher-cuts`. Open, without an expected-failure test: 5 of 80 simulated cuts at a round trip of 740 ms, and the crash with a distant fallback (not attempted). |
| `review` E | Changed for clients that publish nothing; not measured | The same fix. Publishers still leave a silent relay after 2 s. |
| `frame fixes` 1, 4, 5, 6 (regressions of these fixes) | Fixed, apart from the waits in the changelog | `TestSubscriberThatHasTakenATrimmedLogAndReportsNothingDoesNotFailThePublisher`, `TestRequestForAnExpiredStartDoesNotFailThePublisher`, `TestClientsThatLeaveAnIsolatedRelaySeeNoRestart`; `long-ordered-track`, `slow-viewer-fails-publish`, `expired-range-fails-publish`, `isolation-splits-clients`, `signal-distant-publisher` |
| `clients` 9 | Fixed | `TestEmptyObjectsCountAsABacklog`; `publish-empty-lines` |
| `core` 4 | Fixed | `TestPublisherWhoseUplinkIsCutMovesWithinItsLease`; `publisher-uplink-cut` |
| `operator` 1 | Fixed | `TestFallbackThatHasRefusedTheCredentialsOnceIsDialedAgain`; `jwks-rotation-crash-failover` |

### Access and operation

| Reference | Outcome | Evidence |
| --- | --- | --- |
| `fleet` 1, `reports` 3 | Fixed | `TestDeadHTTP2ConnectionIsReplaced`, `TestPollsReplaceAnOldConnection`; the three cases pass |
| `reports` 5, `source-key-case-lifts-block` | Fixed | `TestTruncatedResponseLiftsNoBlock`, `TestKeysThatDifferOnlyInCaseAreRefused`; both cases pass. A cut file is protected only if `version` is last. |
| `reports` 4, K69 | Fixed | `TestBlockBelowAnAnnouncedNameStopsItsTracks`; `block_below_published_prefix` passes. The takedown of 47 s on a saturated host was not run. |
| `fleet` 9, 10; `limits` 12 | Fixed | `TestRelayAcceptsNoAdminCertificateBeforeItsSource`, `TestLastKeyThatLeavesASetIsRevoked`, `TestRenewalWithAnEarlierExpiryReplacesTheKeyAndTheExpiry`; the cases pass |
| K63 | Open, not attempted | `TestTokenForAnExactNameGrantsNothingUnderIt`. The narrow meaning would change the stored tokens of current tools. |
| K65 | Open, not attempted | `TestBlockAtTheOnlyTransitRelayHidesTheName`. No fix is possible if no relay of the path has the block, which a model tester checked. |
| `fleet` 2, `reports` 2 | Fixed | `TestSpareLinkOfADNSNameIsNotExpectedAfterARestart`; both cases pass. 60 relays with DNS went from 0.4 to this version and back, with 8 random interruptions, one deployment each way per relay, and no end at a watcher. That was one run, before the repairs of `access fixes`. |
| `fleet` 4, `rollback-ends-cordon` | Fixed | `TestRollbackRevertsAnUpgradeThatLaterRunsHaveContinued`, `TestRollbackLeavesACordonedRelayOut`; the cases pass |
| `fleet` 5, 6, `rollout-batch-ignores-dead-relays` | Fixed | [Five tests](bugs/rollout-takes-silence-for-evidence.md); the cases pass |
| `fleet` 7, K75 | Fixed | [Four tests](bugs/rollout-loses-deploy-commands.md); the cases pass. A kill can cost a second restart. |
| `fleet` 12; the manual's errors | Fixed | `TestLinkOutlastsItsEntryInTheSource`, `TestNewRegionReversesNoLinkOfTheBase`, `TestCSVAsPeopleSaveIt`; the case passes |
| `events-admin-token-rotation`, `config-check-access-log`, the lead on `token issue` | Fixed | `TestRunningCommandFollowsATokenRotation`, `TestConfigCheckRefusesAnAccessLogThatCannotBeOpened`, `TestTokenIssueFailsIfItCannotWriteTheToken`; the cases pass |
| `reports` 7; `operator` 9, 11 | Fixed | [Two tests](bugs/fleet-commands-confuse-relays.md); the cases pass |
| `operator` 2 to 5, 10 | Fixed | [Four tests](bugs/rollout-misjudges-earlier-runs.md); the cases pass |
| `operator` 6, 7, 12 | Fixed | `TestReloadReadsAKnownSourceBeforeItApplies`, `TestVariablesListAudiencesAndIssuers`, `TestDeniedSubjectIsUnauthenticated`; the cases pass |
| `access fixes` 1 to 12 (nine are regressions of these fixes) | Fixed | Eleven cases pass. That of `plan` compares whole outputs with those of 0.4, whose `version` is elsewhere. Finds 5 and 9 have no test in the project. |
| `late fixes`, `hub-restart` (a regression of the fix of `clients` 1) | Open | `TestPublisherDoesNotMoveToAPlainRelayThatIsIsolatedToo`. A move only to relays that report their state would keep a publisher at an isolated relay beside a working one of 0.3. |
| `late fixes`, `earlier-groups` (a regression) | Fixed | `TestMoQTGroupBelowTheFirstIsReported`; the case passes |
| `event fixes` 2, 3 | Fixed | [Two tests](bugs/merged-streams-delay-ends.md). Their cases were not run again. |
| `event fixes` 1 (a regression) | Kept; the manual's steps are changed | READY=1 waits for silent peers, so the installation uses `--no-block`. |
| `fleet` 3, `reports` 1 | Fixed | `TestFaultsOfFollowedRelaysEndNoLiveBroadcast`, `TestRelayThatDialsNobodyInAPlannedMeshIsNotReadyWithoutALink`; the three cases and `events_cordoned_isolated` pass |
| `operator` 8 | Fixed | `TestFaultsOfFollowedRelaysEndNoLiveBroadcast`, `TestFullBacklogKeepsTheDirectoryExact`; `events-backlog-relay-isolated` passes |
| `reports` 8 | Fixed | `TestWebhookRepairsARequestThatIsAppliedAfterItsRetry`; `webhook_late_duplicate` passes with the handler of 0.4 |
| K73 | Fixed | `TestPauseOfAFollowedRelayLosesNoShortBroadcast`; both `k73-*` pass. A name that all three relays had lost still returns from a replacement no sooner than 5 s after its end, since no reappearance comes first |
| K74 | Fixed; open if the silent relay is of 0.4 | `TestPauseOfAFollowedRelayDelaysNoEndPastFiveSeconds` (its case `0.4` is an expected failure); `k74-late-end` passes with 4.53 s |
| `history` 11 | Fixed | `TestSeveralStreamsOutputEachChangeOnce`, `TestAudienceCountsASessionThatEndsDuringTheQueryOnce`; both cases pass |
| K78 | Fixed at the origin | `TestCrashOfAPublisherDuringAPauseOfItsOriginIsATimeout`. By reading, a neighbor that was paused too can still report a departure (no test) |
| K72 | Fixed | `TestAccessLogLacksAtMostAMinuteAndCountsNoByteTwice`; `k72-crash-loses-bytes` passes. The fsync for a crash of the host is not tested |
| `fleet` 8, `reports` 11 | Fixed | `TestFullDiskLosesAndDamagesNoAccessRecord`, `TestPartialLineOfACrashDamagesNoLaterRecord`; both cases pass |
| K77 | Open in part | `audience` now exits with 3 for bytes without a name (`TestAudienceFailsIfBytesLackTheirName`). A failing log keeps 64 MiB and counts what exceeds that. Bytes in flight: open, not attempted (`TestBytesThatACrashedViewerHasNotReceivedAreNotBilled`) |
| `systemd-ready-before-source`, `reports` 10 | Fixed | `TestRelayHasNotStartedWithoutItsSourceOrTheTableOfASilentPeer`; both cases pass. A relay whose dialed peers are all known to be absent, or that dials nobody, still sends READY=1 while `isolated`, or a fleet could not be started one relay at a time |
| `fleet` 11 | Fixed | `TestRelayThatListsOnlyItselfIsReadyOnceTheOthersHaveClosed`; the case passes |
| Lead: a lone relay gives 503 when others join | Fixed | `TestSolitaryRelayStaysReadyWhileNewRelaysJoin` |
| Lead: a relay that dials nobody is ready in a partition | Fixed with a `source`; otherwise no fix is possible (a model tester checked the argument) | `TestRelayThatDialsNobodyInAPlannedMeshIsNotReadyWithoutALink`. Without a source, a fleet of one and a restart in a partition give the same settings and no packet, and a relay stores nothing |
| Lead: `events` reads `--admin-ca` and `--admin-cert` once | Fixed | Commands read their files again after a refusal. Only the token has a test. |

### MoQT and FETCH

| Reference | Outcome | Evidence |
| --- | --- | --- |
| `protocols` 1 | Fixed | `TestFetchFromAStoppedMoQTTrackReachesThePublisher`; `stopped-track-subscription` and `stopped-track-fetch` pass |
| `protocols` 2 | Fixed | `TestMoQTSubscriptionContinuesInAFurtherLogUnlessThatDiffers`; `foreign-failover-moqt-viewer` and `join-at-stop` pass |
| `protocols` 3 | Fixed, but for a subgroup that lags by over 2.5 s | `TestMovesOfAMoQTPublisherLoseNoObjectSilently` and internal/relay/moqt_move_test.go; the four `move-*` cases pass. [Entry](bugs/moqt-move-spliced-by-arrival.md) |
| `protocols` 4 | Fixed | `TestMoQTObjectThatReopensItsGroupReachesALiteViewer`, `TestMoQTObjectAfterTheFINOfItsGroupIsReportedToALiteViewer`; `late-subgroup` passes |
| `protocols` 5 | Fixed | `TestMoveOfAPublisherContinuesItsSubscriptions`; `fetch-after-move` and `hls-video-after-move` pass |
| `protocols` 7 | Fixed | For 05 and 06: `TestFrameThatHasLostItsTimestampGetsTheRelaysTime`; `timestamps-after-failover` passes |
| `protocols` 8, `reports` 9 | Fixed | `TestSmallPacketOfAnUnknownConnectionGetsAShorterStatelessReset`; `reset-after-restart` and `stateless_reset_small_packets` pass |
| `protocols` 9, `moqt_track_status_largest` | Fixed | Also without a fill: `TestFirstMoQTViewerLearnsTheLargestObjectWithoutAFill`; both cases pass |
| `protocols` 10, four of five cases | Fixed | `TestMoQTInputAfterTheAssumedEndOfItsGroup`, `TestLiteFetchOfAMoQTGroupWithoutItsStartIsReset`, `TestMoQTFetchReachesDistantGroupsOfALitePublisher`, `TestFetchFromATrackWithoutGroupsIsAnswered`; their cases pass |
| `protocols` 10, `fetch-completed-track` | Fixed | `TestFetchFromACompletedMoQTTrackReachesThePublisher`; the case passes. [Entry](bugs/moqt-false-statements-of-the-newest-group.md) |
| `protocols` 11, `moqt_subgroup_reset_spreads` | Fixed | For subgroup IDs below 60: `TestResetOfAMoQTSubgroupLeavesTheOthersCompleteAndItsIDsUnknown`; both cases pass |
| `reports` 6 | Fixed | Also the newest group and a reset fill: `TestFetchOfAnOpenMoQTGroupMarksTheIDsOfALaggingSubgroup`, `TestMoQTGroupWhoseFillIsResetIsIncomplete` |
| `moqt_end_of_track`, `moqt_mandatory_property`, `session_rule_violations`, `lite_update_earlier_start` | Fixed | internal/relay/moqt_rules_test.go, `TestSecondSetupClosesALiteSession`, `TestUpdateToAnEarlierStartIsAnsweredWithADrop`; the four cases pass. [Entry](bugs/mandatory-rules-of-moqt.md) |
| `moqt_max_cache_duration` | Fixed, but for an open newest group | `TestExpiredMoQTObjectIsFetchedAgain`; the case passes |
| New: regressions of these fixes. A MoQT viewer at 0.4 missed the gap of a move without a fill, and a cache duration of 0 made a Go viewer skip frames. | Fixed | The former passes the tester's 24 moves. The latter is a case of `TestTimeLimitOfAMoQTPublisherAppliesToASlowViewer`. |
| `reports`, by reading: a track's delivery timeouts, PATH and AUTHORITY over WebTransport | Fixed | `TestTimeLimitOfAMoQTPublisherAppliesToASlowViewer`, `TestURIOptionClosesAMoQTSessionOverWebTransport` |
| `reports`, by reading: Timed-Out ranges, Publisher Ordered, each PATH_CHALLENGE | Open, not attempted | No test |
| `moqt_publisher_priority` | Open, optional (a SHOULD) | The case fails |
| `protocols`, the manual's `export hls` | Fixed | It lacked `--broadcast`. The three commands ran through an origin's drain with a publisher of 06 and of draft 22: 566 frames each, no gap. |
| `moqt_lower_group_id` | Fixed | In part. Reported from 2 s after the publisher's answer on, never delivered: `TestMoQTGroupBelowTheFirstIsReported`; the case passes |

### Drains and tests

| Reference | Outcome | Evidence |
| --- | --- | --- |
| review B | Fixed | A drain renews until the exit. `TestDrainAndRestartCauseNoGapForADistantPublisher`, `…BehindALongLinkCauseNoGap`, `TestViewersThatLeaveDuringADrainCauseNoGap…`, all with a restart of 2 s |
| K86 | Fixed | `TestStandbyAtADrainingRelayStartsInTime` |
| K110 | Fixed | The margin that a busy host used up is gone (review B), and the test runs in virtual time. The cause of that one CI run stays unproven. |
| K111 | Not reproduced | Fixed in 0.4. `TestFramesArriveExactlyDuringARollingUpgradeAndRollback` passes with both releases, and runs beside no other test. |
| K112 | Fixed | Its six tests run in virtual time. `Drain` can still return before the sockets are closed, which only matters to a test: the process exits then. |
| K113 | Not reproduced | Its test already ran in virtual time. |
| K114 | Fixed | For `internal/relay` and `TestDrainingTransitRelayDelivers…`: virtual time. `interop/moqrelay/run` is not in CI and is unchanged. |
| K115 | Not reproduced | `TestRefusedReplacementWithdraws…` passed 20 of 20 in virtual time. |
| K116 | Open | Fixed: stalls are subtracted (`TestStallsAreSubtractedFromAnIntervalAndDoNotRestartIt`), and `TestStarvedRelayKeeps…` has no skip. Not attempted: `TestFleet` checks no false end in CI. The simulation's mixed tests still skip without the tag `release`, which CI sets. |

### Large meshes and overload

| Reference | Outcome | Evidence |
| --- | --- | --- |
| L3, K7 (false ends of 1,000 relays) | Fixed | A starved event loop changes its processor. `production-1000` had no false end, stale name or reappearance with four new seeds, two each on `tiered` and `regional`; 3.4 to 10.1 million starts were late. `TestLoopIsStarvedOnlyWhileItIsOverdueAndWaitsForAProcessor`; [the runs](processor-migration.md). `dense` was not run, and stays open. |
| K2, `review` A3 | Open, much rarer | A late relay holds the starts of a contested backlog. Three new seeds pass on 32 idle cores, where 175739a4 had 381,150 and 1,982 false ends. A first run on untouched memory had 1,374, and one on a slower machine 2,721. `TestLateClaimOfABacklogEndsNoName`; expected failure `TestNameThatStartsBeforeItsBacklogShowsRestartsInTime`; [the entry](held-starts.md). |
| L4, K14 | Not reproduced (false ends); stale names open | `uneven-storm --cpu-load 64` on 32 cores: no false end in five runs, nor in two of 175739a4. One run had 75 stale names, probably by a stall of the lab's observers, and one name that restarted twice; neither is traced. [The runs](processor-migration.md#results). |
| K82; false ends in the cold table with 2 million subscriptions | One cause fixed in the lab; open beside a host that loses over a third of its CPU time | On 16 hosts `uneven-storm` still had 51,080 and 415,284 false ends in its cold table (late takeovers; publishers marked silent at starved origins), and 1 and 6 lost frames; [the runs](lab-production-scale.md#after-the-fixes-for-false-ends). The lab dated publishers before it dialed them. 30 relays: 3,908 false ends, then 0. `TestPreloadIssuesDedicatedPublishersAtTheRateOfItsDials`; [the entry](bugs/lab-dates-publishers-before-their-dial.md). A model reviewer who had not written that change found the lab as strict. |
| Late standby after two takeovers | Fixed | `TestTakeoverDoesNotHideTheStartOfAStandbyAtItsTimeout`; the tester's script was not kept. |
| K10 | Not reproduced | One run of `TestFleet -relays 60 -names 10000 -strict` on three exclusive cores passed, with no restart at 30 watchers. |
| K11, K16 | Open | Not run. K11 has no reproduction, and K16 needs 256 cores. |
| Stale names with 85 relays per core | Fixed | [The journal](ends-on-a-saturated-host.md): none in 5 of 5 runs of long names on 170 relays. `TestPauseBeforeAPartitionExpiresNeedsASaturatedHost`, `TestSaturationMeterLimitsItsReadings`. `TestLateStampLeavesTheLeadOfALostOrigin` stays an expected failure: a lead would shorten the recovery from a cut of 2 s, but a model reviewer found no test as strict in its place. |
| `overload` 1 to 3 | Fixed | Each case passed its runs at its own size (2, 1 and 2 runs). |
| Stale names in an upgrade with 75 relays per core; L2, K13 | Open | The final build had 0 and 1 (5 ms late); version 0.4 passed one of two runs. The busiest origin's input waits for its CPU share. L2's and K13's own traces were not run. No expected-failure test. |
| `review` C: client loops' lateness | Fixed | `TestLateClientLoopDeliversTheEndOfALostOriginInTime` |
| `review` C: datagrams before timers | Fixed | `TestStarvedLoopStopsReadingAtItsSecondStall`. Input still precedes timers for up to two turns on a processor, since it holds the stamps. |
| `review` C: `SetGCPercent` under the mutex | Changed | It runs in a goroutine. No test shows the wait. |
| New: `relaymesh events` restarts an ended name beside a starved relay | Fixed | `TestHeartbeatOfAStarvedRelayPrecedesTheChangesThatItOvertakes`, `TestSnapshotWaitsForTheTableAndForOverdueEnds`; none in two soaks with 300 busy loops |
| K5 | Not reproduced | No reappearance at a relay or `Watch` in 9 starved soaks of 80 s |
| L6 (`k3-resume-stale`) | Open, near a physical bound | 3 of 10 runs pass. The ends take 7 to 10 ms of CPU time, and the relay gets two turns of at most 4 ms. No expected-failure test of its own. |
| K15 | Open, near a physical bound | `TestStarvedRelayEndsManyNamesInTime` passes 4 of 6. 20,000 ends need 1.3 to 2 s at that share, and a lease with its lead leaves 1.2 s. |

### Tenants and limits

| Reference | Outcome | Evidence |
| --- | --- | --- |
| `limits` 1 | Fixed | [Record](bugs/watchers-stall-the-core.md); `TestChangesTouchNoWatcherBeforeItsTurn` |
| `limits` 3 | Fixed | [Record](bugs/many-publishers-per-name.md); `TestWorkPerPublisherIsLinearInItsSiblings` |
| `limits` 4 | Fixed | [Record](bugs/tombstones-exceed-memory.md); `TestChurnLosesOnlyTheTombstonesOfItsOriginAtTheMemoryLimit` |
| `limits` 5 | Fixed | [Record](bugs/publisher-herd-input-queue.md); `TestShortInputWaitsForLittleOfAHerd` |
| K66, K68 | Fixed | [Record](bugs/dialers-share-budgets.md), with three unit tests. No run against a relay process. |
| K67 | Not reproduced | After the fix of `limits` 1: 10,000 requests that exclude the transit relay of 100,000 names, for 10 s, one run. No false end; the other tenant's starts took at most 0.2 s. |
| New: a name that restarts in a loop delays all starts | Fixed | [Record](bugs/restart-loop-gates-all-starts.md) |
| New: 1.5 million names expire in one round | Fixed | [Record](bugs/large-expiry-in-one-round.md) |
| `protocols` 6 | Fixed | `sparse-object-ids` passes; internal/relay/moqt_memory_test.go; [entry](bugs/sparse-object-ids.md) |
| `limits` 2 | Fixed | `large-frames-from-peer` passes; `TestLargeFramesWaitForMemoryAndSpareAnotherTenant`; [entry](bugs/large-frames-from-a-peer.md), [whom to shed](bugs/shedding-closes-the-most-sessions.md) |
| `limits` 8 | Fixed | `reroute-to-full-origin` passes; `TestEstablishedSubscriptionIsReroutedThroughAFullRelay`; [entry](bugs/reroute-to-a-full-relay.md) |
| `limits`, lead: requests for unknown logs | Fixed | `TestCredentialNamesALimitedNumberOfUnknownLogsPerTrack`; [entry](bugs/unknown-logs-and-offers.md) |
| `limits`, lead: `enforceMemoryLimit` is quadratic | Fixed | One pass over sorted tenants; `TestRecordsThatAReaderAwaitsEvictNoOtherTenants` tests the new rule, not its cost |
| `limits`, lead: a plain publisher's newest group (O14) | Open | `TestLateViewerGetsTheEvictedNewestGroupOfALivePlainTrack`. moq-lite-04 has no FETCH, and a second SUBSCRIBE may start another producer. Not tried. Another tenant's load no longer evicts a tenant below its share. |
| New: a publisher with many large frames restarts its names in a loop | Fixed | `TestLargeFramesWaitForMemoryAndSpareAnotherTenant`; [entry](bugs/fast-publisher-restarts-in-a-loop.md) |
| `limits` 6, 7, 10, 11; two drains within a lease | Fixed | [The entry](bugs/limits-refuse-established-names.md) has the tests. The four cases and `two-moves-with-a-standby` pass. |
| New: refused names displace accepted ones in a move | Fixed | `TestRefusedNamesDisplaceNoAcceptedOneInAMove`; `refused-names` passes |
| New: a drain fails `Watch` calls within their limit | Fixed | `TestWatchCallsAtTheirLimitSurviveAMove` |
| New: blocked `Watch` handlers stop a client | Fixed for 30 handlers | `TestBlockedWatchHandlersDelayNoOtherWatch`; `stalled-watch` passes |
| New: `Watch` has a reappearance at a drain, and a restart by a returning standby | Fixed | Two tests in client/lease_test.go; `watch-reappearance-at-a-drain` and `watch-restart-of-a-returning-standby` pass |
| New: `events` ends live names behind a backlog | Fixed | `TestSeveralStreamsOutputEachChangeOnce`; `events-during-drains` passes 4 of 4 |
| New: `events` is late for 200,000 ends | Open, 3 s late instead of 10 | [The runs](bugs/events-behind-a-backlog.md) |
| New: a failed reload hides a reverted source; a rollback forgets an upgrade; a pipe blocks reloads; lists of routes exhaust memory | Fixed | A test each: [source](bugs/failed-reload-hides-a-reverted-source.md), [rollback](bugs/rollback-forgets-a-continued-upgrade.md), [pipe](bugs/access-log-pipe-blocks-reloads.md), [routes](bugs/route-list-exhausts-memory.md) |
| New: above the client's cache, a drain loses frames while `Shutdown` is nil | `Shutdown` now fails; the loss remains | `TestWriterFailsIfItsNextOriginRequestsWhatALimitHasEvicted`; [entry](bugs/move-loses-evicted-frames.md) |
| New: `Shutdown` fails needlessly above the announce rate | Fixed, but for limits below about 70 a second | `TestShutdownSucceedsAboveTheAnnounceRate`; [entry](bugs/offer-waits-behind-binding-requests.md) |
| New: a failback hides a viewer of 0.4 that has not returned | Open | `TestFailbackDoesNotHideAViewerOfAnEarlierVersionThatHasNotReturned`; [entry](bugs/failback-hides-an-earlier-viewer.md) |
| New: one tenant takes all capacity for new subscriptions | Open, not attempted | `TestOneTenantsSubscriptionsLeaveCapacityForAnothers`; [entry](bugs/one-tenant-takes-all-subscriptions.md) |

### Herds and rollouts

| Reference | Outcome | Evidence |
| --- | --- | --- |
| K17, Go clients | Fixed | `TestDrainAsksFurtherClientsOnlyAsMovesFinish`, `TestDrainServesClientsWhoseNextRelayIsBusy`; `TestWatchersThatMoveTogetherSeeNoRestart` passes on 8 cores (72,393 and 93,680 ends before) |
| Lead of `limits`: a drain of two publishers of 200,000 names | Fixed | `TestLargeTableWaitsForTheRelayAndItsEndsDoNot`; 0 false ends instead of all 400,000 |
| A move of a Go client with over 341 `Watch` calls | Fixed | `TestDrainRestartsNoNameOfHundredsOfWatches` is an ordinary test now |
| One name's return to a lost origin ends a slow Watch's other names | Fixed | `TestSlowWatchThatMovesWithItsPublisherRestartsNoName` |
| A Watch moves in the gap of a takeover | Fixed | `TestWatchThatMovesInTheGapOfATakeoverStartsOnlyTheWinner` |
| A name reaches a Watch's next relay over 3 s late | Fixed | `TestWatchKeepsADrainingRelayForANameThatReachesTheNextOneLate` |
| A move overtakes its first claim | Fixed | `TestMoveThatOvertakesItsFirstClaimEndsNothing` |
| K17, other clients | Fixed | `TestClientsThatReportNoMovesAreAskedAtTheRateOfTheCores`; `bench edge reconnection --cores 8` has no restart and no failed dial in 2 of 2 runs (355,474 restarts before, 1 run) |
| K18 | Not reproduced | One default rollout of 600 relays on 32 cores: no restart, 46 late starts (journal/rollout.md) |
| K76 | Not reproduced | One rollout of 600 from 0.3 on 32 cores, way up only: no false end |
| K6 | Open | That run: 2,135 reappearances, all at relays still on 0.3; 10.3 million late starts; 19 failed `Subscribe` calls, not traced. No test |
| Dropped refusals displace accepted names in a move | Fixed | `TestRefusedNamesDisplaceNoAcceptedOneInAMove`. It remains at a relay of 0.4. |
| Lead: Go watchers' ends during drains of 200,000 names | Not reproduced | `events-during-drains` after these fixes, 2 runs |
| Lead: 458,533 starts in `events` | Not reproduced | One run of `events-during-storm` (one storm; the lead had two): each name started and ended once. That case still fails on its timing: 91,716 names were live 6 s after the crash, none after 8 s. |
| `drain-during-churn` | Open | 1 false end of 0.17 s in the last run (546 and 6,220 before the last fixes); starts up to 15.6 s late, and drains of about 28 s. No test |
| New: regressions of these fixes. A `Watch` whose next relay crashed held the draining one, and a distant publisher's windows outlasted its lease. | Fixed | `next-relay-crashes` and `long-round-trip` pass |

### Borders

| Reference | Outcome | Evidence |
| --- | --- | --- |
| `versions` 1, 3, 4 | Fixed | `TestRoutesThroughAnExternalRelayFollowTheMesh`, `TestRerouteBeforeAnExternalRelayEndsNothingForItsSubscribers`; the three cases pass. [Entry](bugs/lost-route-hides-a-working-one.md) |
| `versions` 2 | Fixed, but for a variant | The two cases `obsolete hop list` of that test; `obsolete-hop-list` passes. Open if the only route names another external relay. [Entry](bugs/obsolete-hop-list.md) |
| `versions` 5 | Fixed | The two cases `hop limit` of that test; `hop-limit-behind-moq-relay` passes. [Entry](bugs/hop-limit-behind-an-external-relay.md) |
| `versions` 6 | Fixed | `TestStandbyAtABorderWithoutTransitStartsBehindAnExternalRelay`, `TestBorderWithoutTransitAnnouncesAndServesItsStandby`; `standby-at-no-transit-border` passes. [Entry](bugs/standby-at-a-border-without-transit.md) |
| `versions`, lead of untraced false ends | Fixed, for the one that was repeated | `TestTableQueryAwaitsItsLastNameAlthoughAnotherHasAQueryOfItsOwn`. `random-faults` with 4 external relays had 5 false ends before and none after (one run each). [Entry](bugs/table-query-closes-before-its-last-name.md) |
| The late foreign successor | Fixed | `TestForeignSuccessorStartsInTimeOnALongPath` is an ordinary test again: 2.7 s instead of 5.1 s. |
| K20, behind two external relays | Mostly fixed | `TestRefusalByAFurtherExternalRelayDoesNotProlongAVanishedPublisher`, `TestProbeThatReachesAnotherPublisherDoesNotProlongAVanishedOne`. 3 of 50,000 schedules remain, with faults of the external relays. [Entry](bugs/probe-answered-by-another.md) |
| K20, a busy `moq-relay` | Open | `TestVanishedPublisherEndsInTimeAtAnExternalRelayThatExceedsItsIdleTimeout`. Not tried: it needs permanent probes, which `moq-relay` logs. |
| K32 | Open | `TestRecordedSchedulesOfKnownIssues/foreign-generations-11120`. Its late gap (`foreign-restart-11577`) is fixed. |
| K19, K87 | Open | Their expected failures are unchanged. Nothing was tried. |
| K109, the family `external` | Fixed in part | It judges false ends and missing names unless the last 8 s have two faults. [Entry](border-announcements.md). A model reviewer found that this window excuses more than the manual promises, so its cases are known issues. |

### The others

| Reference | Outcome | Evidence |
| --- | --- | --- |
| K45, K62, K70, K71, K84, K95 | Open, not attempted | The expected failures of the known issues |
| `review` C: bulk work and media precede urgent output; forced collections | Fixed | `TestUrgentOutputPrecedesABacklogInEverySecondRound`, `TestUrgentOutputLeavesBeforeALaterHandlerRuns`, `TestStarvedRelayReleasesMemoryOnlyAfterItsRecovery` |
| `review` C: the mutex | Open, not attempted | No expected-failure test yet |
| New: a round of bulk work delays the ends of a partition | Fixed | `TestRoundsAreShortBeforeAPartitionExpires`, `TestBulkWorkBeforeAPartitionExpiresDelaysNoEnd` |
| K4, K64, K85, K96 | Open, not attempted | Their runs were not repeated. |
| K22 | Open, not attempted | Its records no longer exist, and [the last soaks](final-check.md#soaks) have untraced failures of the same kinds. |
| K48, K54 | Not reproduced | Those soaks, of about an hour in all, had no unmarked repeated frame, and no silent loss among current relays on cores that were not saturated. |
| K34 | Not reproduced | As #139 |
| K42 | Not reproduced | Five rollouts of 600 relays, one of them from 0.3 and one with its rollback, lost and repeated no frame. |
| K56 | Open, not attempted | No trigger is known, so it has no test. |
| K58 | Open, not attempted | No test. Chromium was not run with many connections. |
| K79 | Open, a missing feature | It stays refused: `TestLite07RefusesWhatTheMeshLacks` |
| K81 | Open, not attempted | No container or pod was run. |
| K83 | Not reproduced on a machine with all its CPU time; otherwise open | Each of the three passed [one run](final-check.md#at-600-relays) there. Two had late starts on a contended one. |
| K21 | Open, reproduced, no fix attempted | 2 of 135 sessions with echoes and 3 of 135 without (seeds 61 to 63); `TestPublisherWhoseFramesExceedItsUplinkKeepsItsNames`, intermittent |
| K59 | Open, not run at its size | One run with 18,750 connections (`--cores 3`, on 8 cores) finished in 49 s without a failed dial or a restart. 50,000 were not run. No test. |
| K60 | Open, reproduced, no fix attempted | `TestClientOfAnUnansweringAddressOpensFewSourcePorts`: 140 ports in 25 s. They are the probes, one per 150 ms, that find a live backend or a restarted relay within a lease. |
| K40 | Fixed for congestion of up to 10 s | `TestEarlierGroupIsFetchedAfterCongestionHasDelayedSubscribeOK` (a scripted host; not run with real congestion) |
| K41 | Fixed earlier, by 5f36b429 | `TestLateViewerOfAGroupThatExceedsTheCacheRestartsNoTrack` has the 200,000 frames, and fails if its condition is removed. |
| K50, the close | Fixed, like K38 | With a stream count it was already an error. Without one, an overtaken group now is too: `TestMoQTTrackDoesNotEndCleanlyAfterALoss`. Unsent bytes cannot be recovered. |
| K50, the evicted group | Open, not attempted | The FETCH states it as unknown, so it is not silent. Its indices are the order of arrival, which a FETCH does not repeat. `TestEvictedMoQTGroupWithSubgroupsIsFetchedAgain` |
| K51 | Open, a foreign defect; no relay is told of those names | [The entry](bugs/js-client-omits-announcements.md). Not run again. |
| K52 | Open, not attempted | No test. The player was not run. |
| K61 | Open, a foreign defect; reproduced | `moq fetch` 0.14.10 without `--group` failed in 10 of 10 runs. That the client cancels its own subscription, and hangs at `moq-relay` too, rests on the earlier run. |
| K80 | Open, a missing feature, which stays refused by the design | NOT_SUPPORTED |
| L7 | Open, not attempted; confirmed that no SUBSCRIBE_DROP is sent | `TestUnboundedSubscriptionIsToldOfALostGroupBeforeItsEnd`. The track ends with code 26. The JavaScript clients stop reading after a SUBSCRIBE_DROP. |
| K39 | Fixed for an outage of the border's link of 0.5 s or more; otherwise open | `TestForeignEndIsAnErrorOnlyIfItCutsABacklog`, `TestGroupsThatAnExternalRelayDiscardsAtAnEndDuringACutAreReported`. An outage before the border's neighbor leaves no trace, and gives `unverified`. [Entry](bugs/end-during-a-cut-behind-an-external-relay.md) |
| K37 | Open | Three options were checked against the source of `moq-relay`, and none was built. [Entry](bugs/foreign-restart-mixes-frames.md) |
| K46 (first half) | Fixed | The tests of `history` 6, and `TestSlowBacklogOfAReplacedLogIsPassedWhole`; [entry](bugs/slow-backlog-of-a-replaced-log.md) |

### Conditions and arguments

A model reviewer that wrote none of the code judged these. No fix is possible if two histories give the same input, and the product gives the answer that ranks first.

| Reference | Outcome | Evidence |
| --- | --- | --- |
| K3 | Open | A model reviewer rejected the argument. A timely end ranks above a false one, so a relay that is scheduled every 1.2 s has a right answer: to expire earlier. It leaves [48 to 104 names stale](ends-on-a-saturated-host.md#the-share-that-a-relay-needs), and its lead is capped at 750 ms. The 2 to 4% of a core include media, so they are no bound for leases alone. The recorded schedule, `severe-overload` 28, passes now. No expected-failure test of the soak. |
| K25 | Open | `TestMoQTEchoThatOvertakesAnEndStartsNoName`. Two model reviewers rejected the argument: no reappearance ranks above a timely start, and the relay chooses the start. A listing or TRACK_STATUS would tell the histories apart for a client that answers from its application's state. Neither was tried. |
| K28 | Open; one attempt before 0.4, none since | `TestPublicationThatIsReplacedUnderTheSameHopIDDoesNotReturn`. A model reviewer rejected the argument: both histories allow one answer, a single start once the announce stream has caught up, and 06a01a73 [passed this test](publisher-moves.md#what-stays-open) by discarding that stream. |
| K53, within one round trip | No fix is possible (a model reviewer checked and completed the argument) | A query leaves at the call, at 0. Its answer arrives at 100 ms, for a track that began 80 ms and ended 50 ms before the answer left. With 10 ms out and 90 ms back, the track ended 40 ms before the call and must be ignored. With 90 and 10, it began 10 ms after the call and is due whole. The input is the same, and wall clocks may be wrong. The case of a reconnecting publisher stays open. |
| `late fixes`, `uplink-rate-drop` | No fix is possible for a queue of 5 s or more (a model reviewer checked the argument); otherwise open | A client that crashes once its packets have filled the buffer gives the same input as a live one for 5 s, and the timely end ranks first: [the entry](bugs/lost-end-during-a-downlink-cut.md). That covers neither the length of the absence (7 s or more), nor the added false ends at 12 and 32 kbit/s, whose queues were 0.1 to 8 s. Those have no expected-failure test. |
| K38, and the close of K50 | Fixed if any byte of a lost group or of a later one has arrived. Otherwise the loss cannot be detected (a model reviewer checked [the two histories](bugs/close-discards-last-groups.md)), and the nil result is open. | `TestCloseAfterFINIsALossIfAGroupIsOutstanding`. The invariant of results decides for an error in both histories. The default is nil with `unverified`, which programs written for 0.4 rely on. No expected-failure test. |
| K98 (condition 8) | No fix is possible for the first two sentences (a model reviewer checked the argument); the third is open | Until it answers, a client whose end was lost sends the same bytes as one that has the name, and no reappearance ranks first. One that lists an ended name sends the same bytes as one that has it. Closing a client that serves one announce request is a choice, which also ends its other names: the ordinary test `TestPublisherThatServesOnlyOneRequestIsClosedAfterAnOutage` asserts it. |
| K100 | Open, not attempted | Still in the guarantees, and now also for an overloaded relay. The bound is that of 400,000 ends, and the rule applies to a single name. The ordinary test `TestHubOnASharedHostEndsASilentPublisherEarly` asserts it. |
| K101 (condition 13) | No fix is possible without a viewer (a model reviewer checked the argument); otherwise open | A reconnection and a new process with the same credential and hop ID send [the same bytes](publisher-moves.md#what-stays-open), and the name has a live publisher in both. With a viewer only the first frame of one group is compared, so later frames could tell them apart. Not attempted. |
| K102, condition 9 | No fix is possible (a model reviewer checked the argument) | While TCP delivers nothing for a lease, a live and a crashed client give the same input, and the timely end ranks first. |
| K102, condition 11 | No fix is possible where three times the path's delay and the publisher's round trip exceed 3 s (a model reviewer checked the argument); otherwise open | The end crosses the path once, and without synchronized clocks only a round trip proves that evidence is later. The wait for the next ping, of up to 250 ms, is no bound. |
| K102, conditions 10 and 12 | Open, not attempted | The argument of 10 needs a standby to start as soon as a new process appears, but the previous live set now keeps its lease. The five round trips of 12 are a cost of this implementation. No expected-failure test. |
| K103 | Open, not attempted | Versions 0.1 and 0.2 are still dropped, and the exemption of own defects now includes 0.4. No expected-failure test. |
| K104 | Open in part, not attempted | The limit of 250 publishers has left the manual. The late takeover (K2) and the 10 s longer pause of frames remain, without an argument. |
| K105 | Open, not attempted | All four remain in docs/external-relays.md, without an argument. The 1.5 s follow from the recommended idle timeout. No expected-failure test. |
| K106 | No fix is possible (a model reviewer checked the argument) | A crashed publisher and one behind a partition give the same input for any time, and each `Subscribe` must have a result in bounded time. |
| K107 | Open, not attempted | Still in the manual, and now also for a slow backlog. It is a choice: discarding the late frames with an error would keep the order. No expected-failure test. |
| K108, ends after 4.3 s | No fix is possible (a model reviewer checked the argument) | Until a publisher returns, the restarted relay has the same input as if it never would. An earlier end would be a false end of a move, and 4.3 s keep the promise. |
| K108, close code and drain | Open, not attempted | Both remain. The first avoids a crash of Chromium, and the 28 s now also apply to a single moving Go client. No expected-failure test. |

### The last reports

Three model testers examined 22a92d4b, and two more the fixes that followed.

| Reference | Outcome | Evidence |
| --- | --- | --- |
| `operator` (last): a reload opens the admin server; a drain ignores the source; an obsolete token delays a rotation; a reload damages a record in a pipe | Fixed | A test each: [admin](bugs/reload-opens-the-admin-server.md), [source](bugs/draining-relay-ignores-its-source.md), [key](bugs/obsolete-token-delays-a-rotation.md), [pipe](bugs/reload-repeats-a-record-in-a-pipe.md). The four cases pass. |
| `operator` (last): a drain strands clients | Fixed for current Go clients | [Entry](bugs/drain-names-a-relay-that-refuses.md); both cases pass |
| `operator` (last): a rollback reports a false success, or misses a region; a rollout ignores a failed source | Fixed | [Entry](bugs/rollback-forgets-a-continued-upgrade.md), [entry](bugs/rollout-ignores-sources-and-lost-regions.md); the four cases pass |
| `operator` (last): a rollback of a fleet that is down | Open, not attempted | `TestRollbackRestoresAFleetThatIsDown` |
| `operator` (last): a denied publisher restarts at each fallback | Open, not attempted | `TestPublisherThatIsDeniedAtOneRelayAfterAnotherDoesNotRestartAtEach` |
| `clients` (last), and a tester of its fixes: seven faults of the merge in `events`, all regressions against 0.4 | Fixed | [Entry](bugs/merged-streams-undo-changes.md) |
| `clients` (last): a takeover at a followed relay that is cut off | Fixed | `TestTakeoverAtARelayThatIsCutOffRestartsNothing`. The tester's case passes with three delays, against none. [The entry](bugs/takeover-at-a-cut-off-relay.md). |
| `record` (last): a delayed clock reading ends all names of a `Watch` | Fixed | [Entry](bugs/delayed-clock-reading-ends-all-names.md); the case passes 3 of 3 |
| `record` (last): a drained origin delays the end of a moved broadcast, a regression against 0.4 | Fixed, but for an end within about 0.1 s of the exit | `TestExitedOriginDoesNotDelayTheEndOfAMovedBroadcast`; 0 of 24 late ends instead of 24; [entry](bugs/exited-origin-delays-an-end.md) |
| Seed 88003366 of `moves` (false end) | Open, not attempted | Its cause was not found, and 1 of 1,000 run seeds repeats it. No test. |
| A rollback after a scale-in deploys the removed relay; a move to 0.4 undoes a takeover | Open, not attempted | No test |
| Leads of `record` (last): a superseded track with nil; a lost last frame with a nil `Shutdown`; a hang beside 0.3 | Open, not attempted | Seen only in soaks. A directed case did not reproduce the first. No test. |
| Failures of [the last soaks and schedules](final-check.md) | Traced in part: see [below](#after-the-recorded-check) | The others have no test. |
| Regressions of these fixes: a false success of `Shutdown`, a drain of 15 s, false errors behind `moq-relay`, a successor 5 s late in `events` | Fixed, the first by undoing its change | Their cases pass. |
| A session within its limit is closed for a later one | Fixed | `TestSessionWithinTheLimitDoesNotBecomeExcess` |
| A restarted origin refuses established names if another tenant returns first | Fixed | `TestRestartedOriginAdmitsThePreviousNamesOfATenantThatReturnsLate`: 33 of 60 runs in virtual time before. Real processes were not run. |
| An origin that restarts in an overfilled table loses names | Open, not attempted | `TestOriginThatRestartsInAnOverfilledTableKeepsItsNames` |
| WebTransport and WebSocket discard a stream that arrives with the close | Open, not attempted | `TestStreamThatArrivesWithAClientsCloseCanBeRead` |
| A moq-lite subscription stays open if its publisher leaves within 3 s after a move, or between two logs (a model tester) | Fixed | Open subscriptions 23 of 160 before, 0 of 160 after. `TestSubscriptionOfEachVersionEndsWhenItsPublisherLeavesDuringAMove`, `TestSubscriptionEndsWhenItsPublisherLeavesBetweenTwoLogs`; journal/bugs/end-during-a-move.md |
| Seed 7006639 of `external` reports `protocol` | A defect of the simulation's check, fixed; the relay was correct | `TestRelayThatResumesAfterALongBlockOfItsAnnounceStreamLinksAgain`; journal/bugs/stall-during-a-pause.md |
| `record` (last): late answer behind 0.3, silent loss | Fixed | `TestLateAnswerForAPartialLogStartsAtTheGroupThatWasNewestAtTheCall`; the case passes 2 of 2; [entry](bugs/late-answer-behind-0.3.md) |
| `record` (last): move before the acceptance | Fixed | `TestLogAnswersForAPublicationThatItsPublisherHasLeftWithoutLearningOfIt`; the case passes with a cut and with a kill; [entry](bugs/move-before-the-binding.md) |
| `clients` (last): an isolated origin acknowledges | Open; no fix built | `TestOriginThatIsCutOffConfirmsNoLostObject`; [entry](bugs/isolated-origin-acknowledges.md) |
| `clients` (last): a crashed viewer delays `Shutdown` | Open; no fix built | `TestCrashedViewerOfATrimmedLogDelaysNoPublisher`; [entry](bugs/crashed-viewer-delays-shutdown.md) |
| `Shutdown` after a crash of a viewer's relay | Open. A fix (cae9cf91) was undone, because it gave a false success after a cut and a drain. | `TestShutdownSucceedsAfterAViewerHasLeftItsCrashedRelay`, `TestOrderedLogIsConfirmedLongAfterAViewerHasLeftItsCrashedRelay`; [entry](bugs/shutdown-fails-for-a-crashed-relay.md) |
| Two relays keep a log of disputed location (simulation) | Open; nothing tried | `TestRelaysForgetALogWhoseLocationIsDisputed`; [entry](bugs/disputed-location-keeps-a-log.md) |
| A refusal after a move hides a takeover | Fixed | `TestRefusalAfterAMoveDoesNotHideThatAViewerHasStopped`; [entry](bugs/ignored-notice-hides-a-takeover.md) |
| A failback of over 256 clients hides a viewer | Fixed, at the cost of a needless error for a merged viewer that changes its relay | `TestViewerOfALargeAudienceThatHasNotReturnedFailsTheWriter`; [entry](bugs/large-audience-hides-a-notice.md) |
| A drain ends before 0.3 has the last frame | Fixed | `TestDrainingOriginDeliversItsBacklogThroughThePreviousRelease`, `TestOriginIsSendingItsOnlyCopyBetweenTheLastRecordAndTheResult`; [entry](bugs/drain-ends-before-the-release-has-all.md) |
| A withdrawal misses a writer that has moved | Fixed, unless the previous origin runs and has dropped the log | `TestWithdrawalReachesAWriterThatHasMovedDuringTheTakeover` |
| An assumed end behind 0.3 discards later frames | Fixed at the cache; open for a viewer that has taken that end | `TestAssumedDepartureHidesNoObject`; [entry](bugs/assumed-end-discards-later-objects.md). Open: `TestAssumedEndOfAMovedLogHidesNoObject` |
| An offer lacks an object in flight (simulation) | Fixed | `TestOriginAwaitsAnObjectInFlightThatTheOfferLacks` |
| `clients` (last): groups in the batch of a close | Fixed on raw QUIC | `TestGroupsThatArriveWithAClientsCloseAreRead`; 87 of 87 frames in 8 of 8 runs. WebTransport and WebSocket were not tried. [The entry](bugs/groups-in-the-batch-of-a-close.md) |
| A MoQT move loses a lagging subgroup | Fixed up to a lag of 2.5 s | [The entry](bugs/moqt-move-loses-lagging-subgroup.md). `TestLaggingMoQTSubgroupOfSparseGroupsSurvivesTwoMoves`, `TestMovesOfAnIrregularMoQTTrackLoseNoObjectSilently`. Longer lags are open: `TestMoQTSubgroupThatLagsByFourSecondsSurvivesAMove`. |
| Large incomplete MoQT objects | Fixed | `TestMoQTPublisherKeepsItsSessionWithLargeIncompleteObjects` |
| A second SETUP on WebSocket | Fixed for 05 and 06 | `TestSecondSetupClosesAWebSocketSession` |
| a draining origin refuses peer links (a regression) | Fixed | [Record](bugs/draining-origin-refuses-links.md); `TestDrainThatAMoveProlongsLinksToARestartedNeighbor`, `TestDrainThatAHerdProlongsLinksToARestartedNeighbor` |
| a publisher of 100,000 names loses some after a crash | Fixed at that size; open beyond it | [Record](bugs/idle-publisher-leaves-late.md); `TestIdlePublisherLeavesACrashedRelayInTimeForALongTable`. 150,000 names still fail: `TestFailoverWhoseNamesOutlastTheLeaseEndsNothing` |
| a herd that fails over loses names | Open after four attempts; the suspected regression was not confirmed | [The runs](bugs/herd-fails-over-slowly.md); `TestFailoverWhoseNamesOutlastTheLeaseEndsNothing` |
| a `Watch` that moves to a slow link ends names | Open, not attempted | [Record](bugs/watch-ends-names-on-a-slow-link.md); `TestWatchThatADrainMovesToASlowLinkEndsNothing` |
| `Watch` does not hide a standby at a restarted fallback | Open, not attempted | [Record](bugs/returning-standby-loses-rank.md); `TestWatchSeesNoRestartWhenAStandbyMovesToARestartedFallback` |
| One slow link holds all starts | Fixed; one remainder is open | `TestBacklogOfASlowLinkDelaysNoStartOfAnotherOrigin`. The tester's case starts the other origin's names after 0.10 to 0.16 s instead of 5.7 to 7.4 s (one run). Open: `TestLaterStartBehindASlowLinkDelaysNoStartOfAnotherOrigin`. [The options](held-starts.md#one-slow-link-holds-all-starts). |
| `core/restart-gap` | Fails by design | A new client publishes the names, so it is a takeover, which now has a gap: 0.20 to 0.26 s up to 1,000 names, and 0.71 to 0.77 s with the 400 ms that follow over 1,024 ends. [The figures](takeover-gap.md). |
| Equal IDs with a late own claim | Fixed | `TestEqualIDsRestartOnceIfTheClaimOfTheWaitingOriginIsLate` |
| A backlog of ends restarts their origin's other names | Fixed for up to 1,024 remaining names, but for early cuts (5 of 27 runs, 8 of 8 before); else open | `TestBacklogOfEndsRestartsNoNameOfTheirOrigin`, `TestBacklogOfEndsLeavesNoObsoleteLease`. Open: `TestBacklogOfEndsRestartsNoNameOfTheirLargeOrigin`. |
| A plain viewer at `moq-relay` loses a group at a repeated announcement | Fixed if `moq-relay` keeps its border; otherwise open | `TestGroupsKeepTheirTimesWhenAnExternalRelayReplacesItsSubscription`. 4 of 8 runs before and 0 of 16 after; with a change of borders 4 of 8 and 7 of 16. [Entry](bugs/repeated-announcement-skips-a-group.md) |
| `versions`, lead of a v1 relay under a listed name | Fixed | `TestRelayOfV1ReplacesAnExternalRelayUnderItsName`. [Entry](bugs/relay-of-v1-under-an-external-name.md) |
| A standby behind an external relay; `versions` 2, the only route | Open | One fix of each was built and discarded, because it restarts live names. [Entry](border-announcements.md#what-remains) |

### After the recorded check

The failures of [that check](final-check.md), three reports by new model testers on ae594eb2, and two on the fixes.

| Reference | Outcome | Evidence |
| --- | --- | --- |
| A frame lost without an error in the soak with many takeovers | Fixed for a next relay that lags by up to 2 s | `TestSubscribeKeepsTheWinnerWhileItsNextRelayLacksTheTakeover`; [entry](bugs/moved-viewer-follows-a-standby.md) |
| Seed 1300021110: nil within a log after two completions (8 seeds, a silent loss) | Fixed | `TestSecondCompletionDoesNotEndACallWithinALog`; [entry](bugs/second-completion-ends-a-call-within-a-log.md) |
| Seeds 1300001084 and 1300015373 | The checker was wrong; its rule is replaced | `TestCompletionOfAnotherLogIsNoTakeover`; the same entry |
| Seeds 1300003897 and 1300041614 | Fixed | `TestFullOriginAwaitsTheRequestOfAViewerThatItHasAnswered`; [entry](bugs/answered-viewer-precedes-the-acknowledgement.md) |
| A viewer times out behind another's backlog (seed 1300159456, new) | Fixed | `TestViewerBehindTheBacklogOfAnotherLosesNoObjectOfAConfirmedLog`; [entry](bugs/viewer-times-out-behind-a-backlog.md) |
| `publish` exits with 0 after its only viewer has returned too late (a model tester) | Fixed; open if another viewer leaves meanwhile | `TestShutdownFailsIfAViewerReturnsTooLateForAnOrderedTrack`; [entry](bugs/late-return-to-an-ordered-log.md) |
| The hang of the long soak | The harness's: its crashed publisher reconnected and ended the log | [entry](bugs/lost-publisher-at-the-previous-release.md) |
| `Subscribe` waits after the loss of a publisher at 0.3 | Open; traced, no fix built: 0.3 sends the bytes of a departure | `TestSubscribeFailsIfThePreviousReleaseReportsALostPublisherAsDeparted`; the same entry |
| A FETCH of an expired group fails a live ordered track (a model tester) | Open, not attempted | `TestFetchOfAnExpiredGroupFailsNoPublisherOfALiveOrderedTrack` |
| A late answer for a plain publisher's track starts after the call (a model tester) | Open, not attempted | No test |
| An end just at the exit of a drained origin is 3.2 s late (a regression) | Fixed | `TestOriginThatExitsAtTheEndOfAMovedBroadcastDoesNotDelayIt`; 10 of 10 runs on processes before, 0 of 10 after; [entry](bugs/exited-origin-delays-an-end.md) |
| A `Watch` at an isolated relay ends its names | Fixed, with two regressions of that fix | `TestWatchThatLeavesAnIsolatedRelayKeepsRemoteAndLocalNames`, `TestSubscribeThatLeavesAnIsolatedRelayKeepsItsWinner`; [entry](bugs/watch-leaves-an-isolated-relay-late.md) |
| `general` 121054364, 121028158, 121062850; `detour` 130004404; `second-cut` 127003862 | Open, traced; no fix attempted | `TestRecordedSchedulesOfKnownIssues`. All but the first need relays of 0.3. [The causes](bugs/seven-failing-schedules.md). |
| `general` 122019085 | Open: the checker's gap of 85039121 | `TestCheckerAcceptsEvidenceFromADrainingOriginAfterACut` |
| `moves` 88003366 | Fixed in the generator; the relay's end was right | `TestMovesOfAStandbyLeaveARelayForTheWinner` |
| Review: `gate.admitsClaim` has cases by cause | Kept | The single rule starts ended runs: [the attempt](bugs/takeover-at-a-cut-off-relay.md#one-rule-for-the-gate). |
| A late successor at `moq-relay` | Fixed; one remainder is open | `TestSuccessorOfAProbedForeignPublisherStartsInTime`. 0 of 8 and 0 of 30 late, against 8 and 13. Open: `TestForeignSuccessorWithoutProbesStartsInTimeOnALongPath`. [The entry](bugs/foreign-successor-of-a-probed-publisher.md). |
| A return at another `moq-relay` | Open, not attempted | `TestPublisherThatReturnsAtAnotherExternalRelayStartsInTime` |
| `events` omits takeovers after a pause | Fixed: a regression of the takeover rule, and an older race | `TestBacklogsKeepATakeoverInAnyOrder`, `TestFollowerGetsEveryEventOfAnOutageThatOutlastsItsStreamsDuringASearch`. [The race](bugs/events-search-overtakes-a-position.md). |
| An extra restart at `events` after its pause (a model tester) | Open; traced, not attempted | `TestBacklogRepeatsNoTakeoverOfALostStream`, which also fails at ae594eb2. The takeover rule may have made it more frequent: 3 of 36 real runs, against 0 of 42. That rule stays, since it removed a wrong publisher for 6 s and most gaps of 5 s. |
| An ordered track loses its order behind 0.3 and then 0.4 (a model tester) | Fixed | `TestOnlyAPartialLogTakesItsOrderFromItsID`; [entry](bugs/ordered-track-through-two-earlier-releases.md) |
| A burst of 40 MB or a frame of 32 MiB is lost behind `moq-relay`, and `publish` exits with 0 (a model tester) | Open; four fixes considered, none built | `TestBorderGetsTheEvictedFramesOfAConfirmedLog`, `TestLargestFrameFitsTheGroupsOfAnExternalRelay`; [entry](bugs/large-track-behind-an-external-relay.md) |
| A viewer behind `moq-relay` freezes after a referral (a model tester) | Fixed if the responder is current | `TestCancelOfAReopenedTunnelFollowsAllCachedGroups`; [entry](bugs/referral-to-an-ended-tunnel.md) |
| A viewer that joins as a MoQT track is stopped loses objects | Fixed | [The cause](bugs/gap-after-a-stopped-moqt-log.md); `TestViewerThatJoinsAsAMoQTTrackIsStoppedStartsInTheNextLog`, `TestViewerOfAStoppedMoQTTrackFetchesOrReportsTheGap` |
| A stale group of `moq-relay`, then a gap without an error | Reduced: the gap is reported, but for a slow track; the stale group remains | [The cause](bugs/gap-after-a-cached-group.md); `TestGapAfterTheFirstGroupOfAnExternalRelayIsALossIfConsecutiveGroupsFollow` |
| `subscribe --count` exits with 0 after a loss (a model tester) | Open, not attempted | An open track has no result yet. No test. |
| A rollout accepts relays without a link (a model tester; a regression) | Fixed | `TestRelayThatLosesAllLinksOfADNSNameFails`; [entry](bugs/rollout-accepts-a-relay-without-links.md) |
| A rollback to a version forgets its upgrade (a model tester) | Fixed | [Three tests](bugs/rollback-forgets-the-upgrade.md) |
| A rollout forgets a relay that it has left down (a model tester) | Fixed | `TestNextRolloutReportsARelayThatAFinishedOneHasLeftDown`; [entry](bugs/rollout-forgets-a-stopped-relay.md) |
| A cordon or an expired certificate hides an isolation (a model tester) | Fixed | `TestClientLeavesARelayThatBecomesIsolated`; [entry](bugs/cordon-hides-isolation.md) |
| The largest subscription limit delivers nothing (a model tester) | Fixed | `TestFramesArriveWithTheLargestValueOfEachClientLimit`; [entry](bugs/largest-subscription-limit.md) |
| A metric hides a failed key set (a model tester) | Fixed | `TestMetricsShowAFailedSourceThatSharesItsLocation`; [entry](bugs/source-metric-hides-a-failure.md) |
| A short cut at a cordoned relay ends names (a model tester) | Open, not attempted | `TestShortCutEndsNoNameAtACordonedRelay` |
| Two obsolete key IDs delay a rotation (a model tester) | Open, not attempted | `TestTwoObsoleteKeyIDsDoNotPreventThePollForANewKey` |
| A rollout during an outage of a key server; a peer name that has moved (a model tester) | Open, not attempted | No test: the relay's status lacks what would tell these cases from the right ones. |
| A resumed rollout deploys relays again that were silent (a model tester) | Kept | They count as failed, and the manual says that those are tried again. |
| A name's history lists only 100 publications (a model tester) | Kept | The bound of one response, which the manual now states |
| A dial fails if another socket takes its probed port | Fixed | `TestDialPassesADeadFiveTupleAndReleasesItsPort`; [entry](bugs/probed-port-is-taken.md) |
| A timeout before the start of a deploy command is not named | Fixed | `TestTimeoutThatPrecedesTheStartOfACommandIsNamed` |

## The bugs of 0.3 (7e914c8)

`#n` is the known issue on line n of `git show 7e914c8:README.md`. N and D are those that reviews of that release found: lost data and wrong answers, and deployment.
A condition is one of docs/guarantees.md. Model reviewers that wrote none of the code checked the outcomes "impossible" and "unsupported release", and the rows follow their verdicts.

| Bug | Outcome | Test, two histories, or attempt |
| --- | --- | --- |
| #58 | Unsupported release | `TestOverloadOfAMixedMeshOnlyDelaysStarts` |
| #59 | Unsupported release | `TestOverloadDuringAnUpgradeOnlyDelaysStarts` |
| #60 | Open | `TestStarvedRelayEndsManyNamesInTime` passes 10 of 19 runs on the event loops. A third of the time is the table's expiry before the first end. |
| #61 | Fixed | `TestStarvedRelayKeepsTheNamesOfManyPublishers`, by the event loops for clients |
| #62 | Open | 1,000 relays load 120,000 names in 14 to 19 s on 32 cores, with late starts, and false ends in one run of three. |
| #63 | Unsupported release | `TestReleaseAnnouncesTheWholeHopListDuringAShortCut` |
| #64 | Open | `TestLateStartsPassTheReroutesOfARollingRestart`: the name log took it from 21.6 to 6.6 s. |
| #68 | Unsupported release | `TestNameThatEndsDuringAnOutageDoesNotReturnFromThePreviousRelease` |
| #69 | Impossible | Both publishers stay, and a takeover may have no gap; or both leave just before it. Condition 3. The case after a long partition is fixed. |
| #70 | Fixed | `TestPartialTakeoverKeepsItsLeaseAndPassesNoGateUntilItIsConfirmed` |
| #71 | Fixed; rest impossible | `TestNamesThatEndDuringAnOutageDoNotReturnWhileTheirEndsArriveSlowly`. A name that ends after its confirmation looks like one that stays. Condition 8. |
| #72 | Impossible | A client lists names and then ends them; or it lists names that it has ended. Condition 9. |
| #73 | Fixed | `TestGateOutlastsMoreTombstonesThanMaxBroadcasts` |
| #74 | Fixed | `TestShutdownAfterAReconnectionEndsItsNameInTimeDespiteACut` |
| #75 | Impossible | A live publisher has 5 s queued; or its end follows that queue. Condition 8. |
| #76 | Open | Bounded at 8.5 s by counting input only for a lease after the last acknowledgement. Shorter bounds ended live publishers. |
| #77 | Unsupported release | 7e914c8 reports leases. |
| #78 | Unsupported release | `TestDrainingOriginPassesAnEndToThePreviousRelease` |
| #79 | Fixed in part; foreign defect; open | Fixed behind a `moq-relay` with short timeouts. Version 0.14 refuses probes. For names of 32 segments, a probe of the real name was not tried. |
| #80 | Fixed | `TestRecordedSchedulesPass`, `TestCancelledMessageIsNotRetransmitted` |
| #84 | Fixed | `TestTokenForAnotherAudienceOrIssuerIsRefused` |
| #85 | Impossible | `moq auth` 0.14 and the current upstream format write the same bytes for one name and for a prefix. The relay follows the current one. |
| #86 | Open | The table no longer stays full (`TestOneCredentialAtSeveralRelaysAtOnceLeavesRoomInTheTable`), but can be full briefly. |
| #90 | Fixed in part; rest impossible | `TestCompletionWaitsForGroupsBehindSmallFramesOnAFastWebSocket`. Plain 04 states no last group: an idle publisher has sent all, or withholds some. |
| #91 | Fixed | `TestLastFramesThatPassTheOriginJustBeforeATakeoverReachTheViewer`, `TestPublishFailsOnlyIfLinesFollowATakeover` |
| #92 | Impossible | A handler that is 30 frames of 100 ms behind cannot have every frame and the restart within 1 s. |
| #93 | Fixed for Go publishers; rest impossible | `TestCutBetweenExternalRelaysRepeatsNoFrame`. A foreign "group 7" is the same one or another. |
| #94 | Fixed for Go publishers; foreign defect | A foreign publisher keeps no frames. `TestGroupsThatAFailoverBesideAForeignOriginLosesAreReported` |
| #95 | Silent loss fixed; open | `TestLastFramesOfAForeignPublisherOutlastItsLease`. The reported loss was not attempted. |
| #96 | Fixed | `TestDrainDeliversALateInputOverALongPath`. It also accepts a reported loss. |
| #97 | Fixed | `TestDrainDeliversAnInputThatEndsJustBeforeTheExit`. It also accepts a reported loss, and does not check the exit status of `subscribe`. |
| #98 | Fixed through 7e914c8; open | `TestLastFramesAreResumedThroughAnExternalRelay`: `moq-relay` refuses a tunnel for an ended name. The loss is reported. |
| #99 | Fixed | `TestCompletionAndDepartureDuringALongCutEndSubscribe`, `TestShutdownDuringAnOutageOfTheOriginDeliversTheLastFrames` |
| #100 | Fixed | `TestCompletionJustBeforeShutdownCrossesAnExternalRelay` |
| #101 | Fixed | `TestInputThatEndsBeforeARestartedOriginHasItsLinkReachesADistantViewer` |
| #102 | Fixed | `TestInputThatEndsDuringARestartOfTheOnlyTransitRelayReachesItsViewer` |
| #103 | Fixed at 7e914c8; open | `TestLastFramesOfAPublisherAtAnExternalRelayOutlastAnOutageOfTheViewersRelay`. The loss is reported. |
| #104 | Fixed | `TestNewSubscriptionThatCrossesTheEndGetsNoEarlierCompletion` |
| #105 | Fixed | `TestCutBeforeSubscribeOKLosesNoFrameSilently` |
| #106 | Fixed | `TestLineGroupsFitAnExternalRelayAndACache`, `TestLinesOfManyGroupsArriveInOrderDespitePacketLoss` |
| #107 | Fixed | `TestMoveOfAPublisherMarksRepeatedFramesBehindAnExternalRelay` |
| #108 | Fixed | `TestRefusalThatOvertakesTheEndByASecondIsNoFailureOfTheTrack` |
| #109 | Fixed | `TestTrackThatAForeignPublisherContinuesAfterItsEndStops` |
| #110 | Foreign defect | It shows at `moq-relay` too, and no relay receives those names. Not run again. |
| #111 | Fixed for Go publishers | `TestGroupThatOutlastsAnOutageOfAForeignPublisherIsNotRepeated`. Foreign repeats are still recognized by their payload. |
| #112 | Impossible | A frame of plain 04 belongs to the old publication or to the new one, with the same bytes. |
| #113 | Fixed for Go publishers; rest as #94 | `TestProductionThatContinuesAfterADepartureIsResumedInItsLastGroup` |
| #114 | Unsupported release | `TestMoveOfPublishRepeatsNoLineBehindThePreviousRelease` |
| #115 | Unsupported release | `TestFramesArriveExactlyDuringARollingUpgradeAndRollback` |
| #116 | Fixed through `moq-relay`; open | 7e914c8 states no age of a log. Fetching the first groups helps a viewer that has waited for 1 s. |
| #117 | Open | `TestMediaIsTimelyOnANewLongLink`. A faster slow start delayed announcements by 1.9 s on a slow link. |
| #118 | Impossible | A foreign backlog holds a group of this track, or none. The result is "unknown". The clause on higher group numbers was not checked with 7e914c8. |
| #119 | Fixed | `TestForeignEndIsAnErrorOnlyIfItCutsABacklog`, `TestRestartAtAnotherImplementationIsNoLoss` |
| #120 | Fixed | `TestLastFramesSurviveANearerSuccessor` |
| #121 | Impossible | A stream that is reset before its header held a group of this track, or of another. |
| #122 | Fixed | `TestShutdownAfterAReconnectionSucceedsIfASuccessorFollows`, `TestPublishSucceedsIfItsRestartedRelayCrashesAfterTheLastLine` |
| #123 | Fixed | `TestTakeoverAfterTheLastViewerHasLeftIsNoLoss` |
| #124 | Fixed for Go publishers; rest as #94 | `TestReconnectionOfAPublisherAtAnExternalRelayIsExact` |
| #125 | Fixed for Go viewers | `TestViewerAfterAStoppedProducerGetsNoCachedGroupOfAnExternalRelay`. A foreign viewer at `moq-relay` gets that relay's cache. |
| #126 | Fixed for Go publishers | `TestRestOfAGroupAfterAnOutageIsNotLostSilentlyBehindASecondExternalRelay`. A foreign publisher was not tested. |
| #127 | Not reproduced | Its code is deleted, and no schedule of it exists. |
| #128 | Fixed; rare rest open | `TestTakeoverBehindThePreviousReleaseLosesNoFrameSilently`. Silent losses behind 7e914c8 fell from 54 of 3,000 schedules to 8 of 20,000. |
| #129 | Open | `TestMediaKeepsItsRateWithExtremeJitter`. A drain on the smoothed round trip gave 87%. |
| #133 | Fixed | `TestMoveOfAPublisherHasNoGapWithAWrongWallClock` |
| #134 | Fixed; open beside 7e914c8 | `TestStartThatReachesTheDrainingRelayLateCausesNoGap` |
| #135 | Impossible | Only frames arrive for a lease: the client is live, or has closed after the burst. Condition 10. |
| #136 | Impossible | A partition's 400,000 ends need about a core-second, and a lease leaves 0.45 s. Without early expiry one run had 1,886 stale names instead of 1. |
| #137 | Unsupported release | `TestSimultaneousPublishersWithEqualIDsRestartOnce` |
| #138 | Open | As N10 |
| #139 | Not reproduced | No extra restart in 35,500 schedules. Its second process is condition 11. |
| #140 | Fixed | `TestOlderStandbyWaitsForTheConfirmationOfANewerOneAtEachRelay` |
| #141 | Impossible | TCP delivers nothing for 4.8 s: the client is live, or has crashed. Condition 10. |
| #142 | Fixed | `TestDrainDoesNotLeaveAClientAtAnIsolatedRelay` |
| #143 | Fixed | `TestDrainAndRestartWithManyClientsCauseNoGap` |
| #144 | Fixed at current relays, from 1,024 names | `TestTableThatTakesLongerThanALeaseDoesNotRestartAtAMove` |
| #145 | Fixed | `TestTableStartsInTimeAndStaysAnnounced` |
| #146 | Fixed | `TestRoutesThatReturnFromTheMeshHideNoAnonymousRoute` |
| #147 | Fixed in part; impossible; open | `TestUnprobedForeignNameOutlastsAShortCutOfALongPath`. The lease leaves about 1 s for a cut. Loss, and over 1,000 names, were not measured. |
| #148 | Unsupported release | The schedules that also fail with 7e914c8 count under #151 and #173. |
| #149 | Impossible | A process has crashed, so the standby must start; or it returns. Condition 11. |
| #150 | Unsupported release | `TestReplacementOfARunningPreviousReleaseKeepsItsBroadcasts` |
| #151 | Fixed for current relays; open | With 7e914c8 on the detour, 2 of 400 seeds fail; with that release alone, 3 of 200. |
| #155 | Unsupported release | `TestStandbyAtTheSameOriginOfThePreviousReleaseReturns` |
| #156 | Open | `TestForeignTableThatFillsASlowLinkStartsInTime`: 2.1 or 3.1 s instead of 3.9 s. Tried: only table queries, and a deferred query. |
| #157 | Unsupported release | `TestTableStartsInTimeAndStaysAnnounced` |
| #158 | Unsupported release | `TestTableStartsInTimeAndStaysAnnounced` |
| #159 | Impossible | Without leases, a stale relay and a live publisher give the same Active. |
| #160 | Fixed | `TestForeignRestartAfterAReturnWithoutALeaseGetsAnUnusedID` |
| #161 | Fixed | `TestForeignSuccessorStartsInTimeOnALongPath` |
| #162 | Fixed | `TestStandbyReplacesAnUnreachablePublicationEarlyAfterAMissedTakeover` |
| #163 | Fixed in part; rest impossible | `TestStandbyStartsAsSoonAsALateAnswerArrives`. A queue holds the answer, or the end. Condition 9. |
| #164 | Fixed | `TestPublisherThatServesOnlyOneRequestIsClosedAfterAnOutage` |
| #165 | Fixed | `TestPublisherThatServesOnlyOneRequestIsClosedAfterAnOutage` |
| #166 | Fixed up to 128 names; open | `TestStandbysOfALargeTableDoNotWaitForItsListing` |
| #167 | Fixed | `TestNameReturnsInTimeWhileItsSessionKeepsChangingOthers` |
| #168 | Fixed for the Go package; rest impossible | A start was written before the end, or after it. A plain client must send each name again. Condition 9. |
| #169 | Unsupported release | `TestRecordedSchedulesPass` |
| #170 | Fixed | `TestUnusedNameOfAnIdleSessionNeedsNoRequestAfterManyEnds` |
| #171 | Impossible | Evidence from after an end needs three times the path's delay. Condition 12. |
| #172 | Fixed | `TestNameThatIsPublishedAgainStartsInTimeBesideCrashingPublishers` |
| #173 | Open | `TestStartAtTheHopLimitIsTimely`: 20 of 4,000 seeds fail. Tried: an earlier selection and an earlier request. |
| #174 | Fixed with another relay; open | `TestStandbyThatLeavesADrainingRelayStaysOneAndStartsInTime`. In `TestStandbyAtADrainingRelayStartsInTime`, renewing until the handover made an end 0.6 s late. |
| #175 | Open | `TestAnnouncementIsTimelyAfterExtremeRateDecrease`. A smaller media window gave 3.6 s, and 10.4 s of lag for #117. |
| #176 | Fixed | `TestStartIsOutputWhileTakeoversOutpaceTheWatcher` |
| #177 | Open | 7e914c8 shows it too: 5 of 300 seeds alone, 23 mixed, and none with current relays. |
| #178 | Impossible | Each loss adds 0.3 to 0.7 s to five round trips. Condition 13. |
| #179 | Fixed | `TestStartAfterACutOfALongPathWithASlowPublisherIsTimely` |
| #180 | Fixed | `TestRecordedSchedulesPass` |
| #184 | Open | The reroute loop is fixed, but convergence can take a minute: seed 88 of `severe-overload`. A slow start of the move budget was worse. |
| #185 | Fixed | `TestRouteAvoidsABackupLinkBehindFourOthers` |
| #186 | Fixed | `TestRouteStaysOnABackupLinkWhileThePreferredLinkFlaps` |
| #187 | Unsupported release | Only 0556bc2 used quic-go for peers; 7e914c8 reserves credit for heartbeats. |
| #188 | Fixed for QMux 00 and 01; 02 impossible | `@moq/qmux` and a conforming client that has cancelled half a window send the same frames. One needs the excess, and the other forbids it. It stays in the known issues, because the relay deviates from the protocol. |
| #189 | Open | New reset tokens fix it after a reload. Before one, the two processes share no secret. |
| #190 | Fixed for Go viewers | `TestProducerStopsAfterItsLastViewerBehindAnExternalRelay`. After a foreign viewer, `moq-relay` keeps its subscription. |
| #191 | Unsupported release | `TestRecordedSchedulesPass` |
| #195 | Fixed | `TestRouteListOfTheMaximumLimitDoesNotTimeOut` |
| #196 | Fixed | `TestPublishSucceedsAcrossADrainWithATimeoutOfZero` |
| #197 | Fixed | `TestRelayIsNotReadyBeforeItsOnlyPeerHasATable` |
| #198 | Fixed; rest impossible | `TestTableThatTakesOverTenSecondsIsNotCompleteEarly`. Plain 04 marks no end of a table. |
| N1 | Fixed; rare rest open | `test/faults/track_result_test.go`. The soaks in go-client-results.md still flag the frames of 11 of 29,286 broadcasts. |
| N2 | Fixed | `TestTransitRelayThatHasJustStartedPassesLastFrames` |
| N3 | Fixed | `TestCompletionDuringACutReachesItsViewerDespiteASuccessor` |
| N4 | Fixed | `TestPublisherThatFailsOverDeliversTheFramesOfTheOutage` |
| N5 | Fixed | `TestPublisherThatFailsOverDeliversTheFramesOfTheOutage` |
| N6 | Fixed | `TestViewerFollowsANameThatIsPublishedElsewhereAfterItsOriginHasStopped` |
| N7 | Fixed | `TestEvictedCatalogIsFetchedAgain` |
| N8 | Fixed | `TestOversizedFrameIsReportedToBothEnds`, `TestOversizedFrameIsReportedToItsWriterAndItsViewer` |
| N9 | Fixed | `TestRelayAdmitsOnlyThePublishersThatItCanProbeAtEachTick`, `TestPublishersThatNoLongerAnswerDoNotKeepTheRelayFull` |
| N10 | Open | Leases no longer expire in the preload. One of three runs has 6 stale names, 0.33 s late (standbys-and-hubs-under-load.md). Tried: event-driven waits, batches, no pauses, fewer wake-ups, a longer expiry lead at hubs. |
| N11 | Fixed | `TestBrowserSessionEndsWithoutACapsule`. In a drain 0 of 60 tabs crashed, against 3 of 60 at moq-relay. |
| N12 | Fixed | `TestChainExpiryIsThatOfTheBestPath` |
| N13 | Fixed | `TestTokenForAnotherPurposeIsRefused`, `TestUnusableKeyIsSkippedInASetAndRefusedAlone` |
| N14 | Fixed | `TestMemoryIsBoundedByTheDataThatHasArrived`. Three deliberate deviations are in docs/transport.md. |
| N15 | Loading fixed; rest open | `TestTakeoversThatWaitForATableAreNotVisitedAtEachTick`. The table takes 7 to 8.5 s, and up to 115,000 takeovers are late. One of six reappearances was traced and is fixed: `TestTakeoverStartsNoNameWhosePublishersLeftBeforeItsEnd`. |
| N16 | Open | The steady load is halved, but can still fill the cores. On a busy host `long-names` failed its one run, and `silent-storm` one of three. |
| N17 | Fixed | `TestMemoryEmergencyStopsOnlyInputThatIsNotRead`. The original case no longer exhausts the memory. A larger variant that does passed 3 of 3, with gaps of 0.3 to 1.1 s. |
| D1 | Fixed | `TestDialPassesADeadFiveTupleAndReleasesItsPort` |
| D2 | Fixed | `TestNameGivesLinksToTheAddressesThatWork` |
| D3 | Fixed | `TestClientPassesAStoppedBackendOfItsOnlyAddress` |
| D4 | Fixed | `TestUnusableKeyIsSkippedInASetAndRefusedAlone` |
| D5 | Fixed | `TestOnlyAPeerThatFailsIsListedAsDown` |
| D6 | Fixed | `TestOnlyARelayInItsOwnListOfAbsentPeersIsReadyAlone` |
| D7 | Fixed | `TestDialOutlastsAResolutionThatTakesLongerThanAHandshakeMay`, `TestDialDoesNotWaitForAFamilyWhoseQueriesAreDropped` |
| D8 | Fixed | `TestClientWithoutACommonVersionIsCountedOnEachTransport`, `TestWebTransportSettingsRequestNoSessionFlowControl` |

Bugs that were found in the new code have no row here. The open ones are in [the known issues](../docs/known-issues.md), each with its test or its run.
