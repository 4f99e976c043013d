# A mesh with the first release collapsed in a storm (reduced, still open)

- **Found by** the project's own runs at 600 relays. An independent model tester of mixed meshes traced the first cause.
- **How it showed:** `production` with 0556bc2 as half of the relays had 11 million false ends, although each build alone passed.

## Causes and fixes

Counters in 400 relays on 5 cores showed probes rise from about 1,000 to 86,000 a second, and reroutes to 157,000 a second. Neither fell again before the run ended.

| Cause | Fix | Test |
| --- | --- | --- |
| A route whose proof was 3 s old was left for any backup, and taken again later. Each move cost two v1 messages per name. | A relay that is short of CPU time keeps a route whose evidence still arrives. | `TestRelayThatIsShortOfCPUKeepsARouteWhoseProofsAreOnlyLate` |
| Every probe was forwarded, and long chains were probed from 1.25 s. | It sends one per chain in 500 ms, from 3 s. | `TestRelayThatIsShortOfCPUForwardsOneProbePerInterval` |
| One detour of 16 hops rerouted an origin in the whole mesh. | It leaves that detour to the release. | `TestRelayThatIsShortOfCPURequestsNoShortestRoutesForADetour` |
| Megabytes of starts queued at a slow reader, ahead of an end and its proofs. | The window follows the reader's rate. | `TestStormOfStartsDelaysNoProofAtASlowReader` |
| One end held the proofs of all origins. | Each origin has its own barrier. | `TestProofWaitsOnlyForTheEndsOfItsOwnOrigin` |
| A gateway wrote as many bytes of starts as of ends, and withheld proofs meanwhile. | Starts get one turn per round while ends wait. | `TestEndsToAllPeersPrecedeClaims` |
| A withdrawal waited behind starts, and withheld its chain's proofs. | It goes first. | `TestWithdrawalThatWithholdsProofsPassesAStormOfStarts` |
| Each proof caused a review of its origin: 720,000 a second at 600 relays. Reviews took a third of the event loop. | A proof that only extends a lease causes none. | `TestRoutineProofCausesNoReview` |

## Runs

`production --seed 232639` with 600 relays, one run each, before the last fix in the table. The host's speed varied: on 32 cores de8415a passed too that day.

| Builds | 32 cores | 22 cores |
| --- | --- | --- |
| de8415a and 0556bc2 | Passed | 12,716,090 false ends, 1,095,939 stale names, 13.3 million late starts |
| This build and 0556bc2 | Passed, also with the seed 901771 | 7,291 false ends, no stale name, 111,826 late starts |
| 0556bc2 alone | Not run | Passed |
| This build alone | Passed | Not run |

With the last fix, one run on 22 cores had 169 false ends, no stale name and 10,496 late starts. Two other cases still fail badly:

- **48 relays on one core** behind two gateways, with 14,400 ends and starts and five pauses. The final code passed 3 of 10 runs. The others had 900 to 102,800 false ends, and four had
  up to 9,354 stale names. de8415a had 36,485 to 126,000 false ends in 4 of 4 runs, and the release alone none in 3. Two earlier commits of the fix passed 6 of 10 runs, with at most
  4,538 false ends and no stale name, so a later change may have made it worse. That was not traced.
- **A shortened `upgrade-release`** (600 relays on two tiers, six batches in random order, two storms, 32 cores) had 15.1 million false ends and 472 stale names from the storm of starts on,
  and 214 false ends in the preload, when only the release ran. The first three batches and the storm of ends had none. The release alone was not run. With 120 relays on 5 cores both passed.

With 400 relays on 5 cores, which are 96% busy at rest, de8415a had 1,088,512 false ends and the release alone 3,872. Five variants of the fix had
0, 24,680, 35,216, 41,940 and 187,850, so that case cannot rank them. On `deep` with 170 relays the three figures were 195,531, 2,127 and 1,302.

## A second trace

Both builds were patched to log counters, the age of each proof and the state of each link twice a second. Following each expired lease up its chain showed these causes.

| Cause | Fix | Test |
| --- | --- | --- |
| A starved gateway ran about 20 rounds a second and read 32 KiB in each. 30 MB stayed unread, with proofs held behind them. | That input goes first, with a limit per link. | `TestOneRoundReadsTheInputThatHoldsTheProofsOfEachLink` |
| It wrote 64 KiB of ends per round, and withheld proofs meanwhile. | The same limit | `TestOneRoundWritesEndsToEachLink` |
| The claims that replace a lost route waited behind the storm. | They get every other turn. | `TestClaimsThatSaveALeasePassAStormOfStarts` |
| The pause for subscribers' ends, an earlier fix, stopped the input that renews leases for up to 1 s. | It does not apply without stamps. | `TestLateRelayKeepsReadingClaimsIfLeasesDependOnProofs` |
| Starts took the CPU time of other relays' ends. | Claims are deferred while proofs are late. | `TestRelayDefersClaimsForOneLeaseWhileItsProofsAreLate` |
| Each probe caused a review. | Only the first does. | `TestProbeOfAFollowedChainCausesNoReview` |
| Current edges loaded a gateway of the release although a current one was as fast. | A near tie goes to the current one. | `TestEquallyFastParentWithLeasesIsPreferred` |

After late proofs a relay also probes one other route instead of eight, and does not move back at once. Those two rules have no test of their own.

The first version had three regressions. The preference could add a hop (`TestPreferenceForLeasesAddsNoHop`). Input that held proofs stopped all reroutes
(`TestInputThatHoldsProofsDoesNotStarveClaims`). Repairs lifted the window of a slow peer (`TestRepairsFollowTheRateOfASlowPeer`). The fix of the last made repairs pause,
and an independent model tester showed up to 10,971 false ends from that (`TestLateRelayDoesNotPauseRepairs`).

The host's speed varied severalfold, so only runs in one row compare.

| Workload | With these fixes | Before | 0556bc2 alone |
| --- | --- | --- | --- |
| 48 relays on one core, final code | 4 of 6 passed; 300 and 4,174 false ends | | 3 of 3 passed |
| The same on a busy host, before the last fixes | 0 of 6; up to 24,679 false ends, 2,400 at current relays; stale names in 4 | 0 of 3; 31,093 to 61,338, over 21,000 at current relays | |
| The same with half of the relays on v1 | | | 0 of 3; 42,527 to 107,163 |
| Simulated storm in 40 relays, sum of 10 seeds | 16,233 false ends | 104,183 | 109,155 with half on v1 |
| `production`, 600 relays, 22 cores, a prototype | 149,368 late starts, nothing else | Passed, in a later run | |
| The same with the final code, while a test suite competed for five cores | 1,541 false ends, 218,339 late starts, 9 wrong hop lists | | |
| Likewise on 32 cores, seeds 515151 and 626262 | 242,877 late starts; 2 wrong hop lists | | |
| Shortened `upgrade-release`, seed 7105, a prototype | 38.9 million false ends, 5,237 stale names; the lab marked the run invalid | | 37.3 million, 571 |

That upgrade collapses in its first batch, while 570 relays still run the release. Its original workload was not run. In 180 to 200 relays on `regional` with 5 cores the fixes
made no difference above the noise in false ends, and storms had more late starts: 189,000 to 545,000 against 53,000 to 92,000 at 180 relays.

## A third trace

The release was patched to count its input and output per peer. That found the [needless withdrawals](release-hop-list.md) and led to the [needless reroutes](claim-overtakes-live-set.md).
With 600 relays, the withdrawals of unused claims by current relays fell from 710,866 to 29,978. Neither fix changed the outcome of a storm measurably:

| Workload | With these fixes | Before | 0556bc2 alone |
| --- | --- | --- | --- |
| `production --seed 626262`, 600 relays, 32 cores | Passed | Not run | Not run |
| The same on 22 cores | Passed; starts at a p99 of 2.4 s | Not run | Passed; 1.5 s |
| The same on 18 cores | 40 false ends, 152,548 late starts | 243 and 9,774 | 86 and 71,334 |
| 48 relays on one core, 26,400 ends and starts | 14 of 34 passed; 175,119 false ends in all | 15 of 34; 139,019 | 4 of 4 passed, on v2 |

The failures that were traced began when a starved relay of the release suspended links whose acknowledgements were late, or when single processes were not scheduled for seconds.
Two differences remain. The release sends a current neighbor about 60% more messages, because no claim of that neighbor suppresses its backups, and receives far fewer. It also
forwards about 1,400 probes a second at rest in 600 relays, and almost none alone.

**The collapse of an upgrade needs no current relay.** With 600 relays of the release on 32 cores and the seed 7105, a stop of 5% of them without any restart caused 18.6 million false ends in 15 s.
With 150 relays on four cores it caused 5.0 million. No pacing by a restarted relay can prevent that. Whether pacing would shorten it was not tested on relay processes.

## Attempts that were not kept

- Towards the release, a slow start on every link, a smallest window of 2 KiB, no bursts of repairs, and no backups for a busy peer: 529,000 to 594,000 false ends in eight simulated overloads, against 575,000. The release alone had 941,000.
- No pauses of bulk work where leases depend on proofs: fewer false ends in two runs of 190 relays, but 723,000 in that simulation. With the release's initial window as well, one of two runs had 757,356.
- Reading all input during the pacer's pauses: proofs at neighbors became older.
- Treating the release's backup requests as repairs: 21,000 to 82,000 false ends in 48 relays, since all edges answered one gateway.
- One quantum per confirmation for a slow peer, ignoring backup requests, and asking busy peers: no effect in the simulation.
- Letting a peer of the release keep claims without a route while stamps arrive: a third fewer false ends at such edges, but 3 of 4,000 schedules had an extra restart when the rule always applied.
- No starts at all while ends wait: one publisher's ends then delayed another's starts beyond 3 s on a slow link.
- Pausing the output of claims while proofs are held: no false end in one run on 22 cores, but 666,314 on 5 cores. With a further pause while proofs are late, 469,594.

## Cost and remainder

In a mixed mesh a storm needs more round trips on a long link, while its window grows. The p99 of storm starts on 32 cores was 1.19 s with another seed and 1.72 s
with counters and a profiler, against 1.18 s. A saturated mixed mesh can still end live names: `TestOverloadDuringAnUpgradeOnlyDelaysStarts` is expected to fail.
