# Outcomes of the bugs of 7e914c8

`#n` is the known issue on line n of `git show 7e914c8:README.md`. N and D are those that reviews of that release found: lost data and wrong answers, and deployment.
A condition is one of docs/guarantees.md. Model reviewers that wrote none of the code checked the outcomes "impossible" and "unsupported release", and the rows follow their verdicts.

| Bug | Outcome | Test, two histories, or attempt |
| --- | --- | --- |
| #58 | Unsupported release | `TestOverloadOfAMixedMeshOnlyDelaysStarts` |
| #59 | Unsupported release | `TestOverloadDuringAnUpgradeOnlyDelaysStarts` |
| #60 | Open | `TestStarvedRelayEndsManyNamesInTime` passes 10 of 19 runs on the event loops. A third of the time is the table's expiry before the first end. |
| #61 | Fixed | `TestStarvedRelayKeepsTheNamesOfManyPublishers`, by the event loops for clients |
| #62 | Open | 1,000 relays now load in 30 s on 32 cores, with false ends and late starts. |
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
| N15 | Loading fixed; rest open | `TestTakeoversThatWaitForATableAreNotVisitedAtEachTick`. The table takes 7 to 8.5 s, and up to 115,000 takeovers are late. One of six reappearances was traced and is fixed: `TestTakeoverDuringAStormOfEndsStartsNoDepartedPublisher`. |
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
