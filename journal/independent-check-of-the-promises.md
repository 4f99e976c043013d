# Independent check of the promises

A model that wrote none of the code recorded what clients sent and received while relay processes failed, and checked each record with its own checker.
The first runs were on `a87bc222`, and later ones followed the fixes. The harness is not in the repository.

## Method

Seven relays with mutual TLS ran on loopback: two gateways, three edges with the publishers, and two more with viewers. Links had 1 to 30 ms and 0.5% loss, and up to 120 ms and 2% in two runs.
One fault at a time struck every few seconds: a drain, a kill, a pause of up to 8 s, a cut, a one-way cut, or the isolation of a relay for up to 9 s.
Each name had three viewers, and 10 to 50% had a standby. Publishers completed their track, closed, or were killed. Watchers of each kind and a webhook followed all names, beside a table of 2,000.

The clients were the Go package of this build and of 7e914c8, on QUIC and WebTransport; `@moq/net` 0.3.4 in Chromium, on WebTransport and WebSocket; and scripted clients of moq-lite-04 to 07 and MoQT 18 and 22.
The scripted ones use the relay's codecs, so they check behavior and not the encoding. They reconnect with the same hop ID, and keep no frames.

The checker prints each deviation with the faults around it, and knows few of the conditions. The deviations were then read against the manual: the first of each kind, not all of them.
The runs had five shared cores. A timer in the harness marked the periods in which other work starved them.

## Promises

| Promise | Source | Result outside starved periods |
| --- | --- | --- |
| An end within 5 s | Guarantees | Held, except for findings 6 and 7, and on a busy host |
| No reappearance | Guarantees | Held, except for finding 3. Takeovers after both departures were those of condition 3. |
| A start within 3 s; nothing stale in a partition | Guarantees | Held |
| One restart per route change, and no loop | Guarantees | Held, except for finding 8 |
| No chain with a loop or over 16 hops; only negotiated encodings | Guarantees | Only the soak checked hop lists. The limit and the encodings were not checked here. |
| No false end while a path works, or after a short cut | [Guarantees](../docs/guarantees.md) | Held |
| A move is no restart, and a Go viewer loses and repeats no frame | [Publications](../docs/publications.md#moves) | Held for names, and for frames except for finding 5. Finding 4 is a restart at the watchers that move. |
| A nil result means every frame; a repeat is marked | [Frames](../docs/frames.md) | Held for Go publishers and viewers. Results behind other hops were `unverified` or an error, and clients of 7e914c8 keep their own bugs. |
| Any version reaches any other | [Clients](../docs/clients.md) | Held, except for findings 1 and 5 |
| `Shutdown` fails only if frames may be lost | Clients | Finding 2 |
| The webhook's events alternate and keep the promises | [Events](../docs/events.md) | Held, except for finding 7 |
| A block ends a name and its frames | [Fleet](../docs/fleet.md) | Held. The manual was wrong about what `Subscribe` then returns, and is corrected. |
| DNS alone forms a mesh, and a change of members restarts nothing | Fleet | Held in 22 replacements among 12 relays, with failed, empty and lost DNS answers |
| Audience and logged bytes are exact | [Audience](../docs/audience.md) | Held: 9 viewers, and 442,368 bytes both logged and received |
| `rollout` and its rollback keep the promises | [Upgrade](../docs/upgrade.md) | Held in one run from 7e914c8 and back, except for finding 8 |
| A renewed token extends a session of moq-lite-07, and nothing else does | [moq-lite](../docs/moq-lite.md) | Held in 12 cases, with a wrong subject, key and grant, a removed key and a denied client |

## Findings

| | Finding | Reproduction | State |
| --- | --- | --- | --- |
| 1 | A viewer of MoQT 18 that subscribed again at a takeover was refused as a duplicate, and then had no frame. | A plain publisher ends its name but not its track, and a standby follows. 13 times in one run. | Fixed in two steps. The last runs had one such refusal, and its first subscription followed the right publisher. |
| 2 | `Shutdown` of a former standby returns `ErrFramesMissing`, although its viewers have fetched every frame. | A viewer subscribes just before a takeover, and the newer publisher leaves. | **Open,** without a test. 2 of 8 such errors in the last runs were false. |
| 3 | `Watch` reported an end, a start of the same publication, and an end. The stream of IDs had overtaken the table. | It reconnects with over 1,024 names just as a lease expires. Seen once. | Fixed: `TestStartDoesNotFollowItsEndFromTheIDStream`. It did not recur. |
| 4 | A drain was not prolonged for a herd, since Go clients leave only 3 s after their move. | 6,000 watchers in six processes move to one core. About 60% saw a restart, in the two of four runs that finished; the others had not moved after 35 s. | Changed in `718feae3`. **Not verified here:** the destination had a quarter of its core in the only retest. |
| 5 | A pending TRACK did not follow a move. Viewers of moq-lite-05 to 07 got no frame, while the name stayed announced. | Kill the origin and subscribe at once. 12 of 12 pairs. | Fixed, and verified with 24 pairs |
| 6 | A crashed publisher at an adjacent `moq-relay` ended after 5.1 to 6.7 s. That relay took up to 3.4 s to drop one on busy cores. | 4 names in one run. Without faults, 65 crashes ended within 4.94 s; behind 7e914c8, 2 of 65 were late. | Open, and in the known issues |
| 7 | An end that falls due while `events` changes relays is late, by 0.1 and 0.35 s. After a pause of the origin, a crash had the cause `departure`. | Kill the followed relay 4.5 s after a publisher's crash. | Open, and in the known issues |
| 8 | A `Watch` whose own relay restarts can see two restarts of a name with a standby. | Two traced cases, one of them with 7e914c8 | Open |
| 9 | A publisher on `moq-cli` restarts if its only relay drains and returns, because its backoff outlasts the lease. | 3 of 4 versions | The manual is corrected. |

Two observations are not traced:

- A Chromium tab with many sessions crashed once in each of the first three runs with browsers, and in neither of the last two. It was not run against `moq-relay`.
- Twice a Go viewer got a standby's frames late after the winner's crash, by 3 s and by about 10 s. Links failed at those times, and no frame of the standby was lost.

## Runs

| Build | Mesh and clients | Faults | Publishers | Frames | Deviations |
| --- | --- | --- | --- | --- | --- |
| `a87bc222` | All versions, with browsers and blocks; two runs | 32 | 202 | 56,697 | Findings 1 and 2 |
| | Go publishers, long outages | 26 | 203 | 49,738 | Findings 1 and 3 |
| | `moq-relay` 0.17.10 as one gateway | 27 | 144 | 39,945 | None |
| | `moq-relay` as both gateways, with its own publishers | 23 | 116 | 32,659 | Finding 6. Documented restarts and unknown results. One plain publisher closed its session with six frames unsent, and its track counted as completed and `unverified`. |
| | Three relays and clients of 7e914c8, with browsers | 27 | 141 | 39,096 | Clients of 7e914c8 had one silent loss and unmarked repeats. |
| | `rollout` from 7e914c8 and back, with browsers | 14 | 90 | 25,656 | Finding 8, and an unmarked repeat at a client of 7e914c8 |
| Up to `465c093e` | Go publishers, with long paths or long outages; two runs | 66 | 725 | 113,575 | Finding 8, and one end 10 ms late during a stall |
| | All versions, with moq-lite-07; three runs | 70 | 602 | 129,193 | Findings 1, 5 and 7 |
| | Four runs on starved cores, two of them with 7e914c8 | 107 | 943 | 166,329 | **Failed:** stale names, false ends, late starts and three reappearances, around the stalls of the host or of a tab |
| `07e88e04` | All versions, with blocks | 22 | 147 | 29,848 | Finding 2. One documented restart, after a scripted publisher had closed its old session. |
| `86fae38e` | Two relays and clients of 7e914c8, with browsers | 24 | 139 | 27,755 | None |
| `3a4c16ee` | Mostly drains, at a load average of 300 | 21 | 152 | 26,633 | Finding 2. **Four ends were 0.1 to 1.8 s late,** each at one subscriber whose relay had no output for about 1 s. One name restarted twice when a drain followed an isolation. |
| `3a4c16ee` | `moq-relay` as one gateway | 21 | 120 | 21,954 | None |

The last four runs followed the fixes of findings 1, 3 and 5, and the last two followed all fixes.

A soak of 18 relays on `b911cfc3` had overlapping faults, 750 broadcasts and 300 outages of clients. It had no finding in its first 175 s. Other work then stalled its harness for up to 6 s, and **it failed** with 988 false ends, 211 stale names and two silent losses.

As a control, both builds ran at once on one starved core, with the same seed and clients of 7e914c8. Both failed alike:

| Build | Publishers | Names that were stale | With a false end | With a late start | Reappearances |
| --- | --- | --- | --- | --- | --- |
| `eccadc12` | 51 | 16 | 10, and 10 with a restart at a move | 27 | 0 |
| 7e914c8 | 38 | 22 | 15 | 21 | 1 |

## Outcomes of bugs

| Row | Verdict | Evidence |
| --- | --- | --- |
| #188, QMux 02 | Impossible | In `@moq/qmux` 0.3.3, STREAM and RESET_STREAM for a cancelled stream return before any accounting. That library and a conforming client that reads slowly send the same frames, and only one needs the excess. It is no "foreign defect", since it was not run without relaymesh and the relay reports no refund. |
| #128 | Fixed for its case; the rest is open | Its test fails on a nil result with a missing frame. Untraced seeds are no two histories. |
| Condition 14, the same hop ID | Impossible | Both histories are a new connection with the same credential, hop ID and announcement. Without a viewer the relay knows no track to compare. |
| #187 | Unsupported release | The peers of 7e914c8 have the reserve, and its manual limits the bug to a peer on quic-go. By reading. |
| #59 | Unsupported release | The evidence is `TestOverloadDuringAnUpgradeOnlyDelaysStarts`. A rollout does not use the bug's random order. |
| #69, #110 | Accepted | The test of a long partition is an ordinary one now. #110 rests on its earlier run. |
| N17 | Fixed | Three runs with 128 MiB and 2,500 sessions had 681 to 3,337 refusals for memory. The established tenant's longest gaps were 0.3, 0.5 and 1.1 s. |
| The herd of watchers | Was not fixed | Finding 4 |

## Conditions and allowances

None could be removed. Each was tested by a build without it, or has two histories.

**Ends up to 750 ms early.** Two edges ran side by side with 1.5% of a core each, one with `MaxExpiryLead` at 0, and their origin was killed. Each cell is the range of the last end in three runs.

| Names | With the rule | Without it |
| --- | --- | --- |
| 200 | 3.8 to 3.9 s | 4.4 to 4.5 s |
| 8,000 | 3.7 to 4.4 s | 4.6 to 4.8 s |
| 12,000 | 4.0 to 4.4 s | 4.6 to 5.2 s |
| 20,000 | 4.3 to 4.9 s | 5.1 to over 6 s |
| 40,000 | Over 6 s | Over 6 s |

The rule needs no allowance in a checker. The simulation does not show its gain: 40 schedules of `severe-overload` had no stale name with it or without it. Its later extension to hubs was not measured here.

**The longer wait after a pause.** With `MaxRenewalTimeout` at 400 ms, `TestSlowFirstRoundAfterAPauseRestartsNoBroadcast` and `TestPauseBehindALongLinkRestartsNoBroadcastOfALargeTable` fail.
The wait stays within the second that the condition already had.

**`one-step-takeover`.** Moves no longer need it, but real takeovers, browsers and 7e914c8 do. The records have it 0.02 to 0.44 s after a departure. A test shows that each of the four allowances is needed by a schedule.

**The lab's viewer** discards frames that are marked as repeated. Within one publisher a wrong mark then counts as a loss. On a successor's first frames it counted as nothing, which `a8900131` has corrected.

## Changed tests

By reading, from `a87bc222` to `70349d0e`. The changed and deleted tests that are not listed are as strict as before, or stricter.

| Test | What it no longer checks |
| --- | --- |
| `TestSlowLinkTowardsARelayDeliversWholeFrames` | The link's rate, which `TestLinkWithHalfOfTheRateIsUsedFromTheFirstSeconds` now checks in virtual time |
| Five tests of `test/faults`, and two of `interop/js` | Their time limits start again after the test process has stalled for 1 s. Without a stall they are unchanged. |
| The tests of exact delivery with a publisher of 7e914c8 | After such a stall, that publisher may exit with one specific error. The frames are still compared. |
| `TestSimultaneousDialsLeaveOneLink` | It has three attempts to make the dials overlap. Each requires one link. |

## Not checked

Real networks and hosts, more than 18 relays, overlapping faults outside the soak, Firefox and Safari, foreign clients of moq-lite-07 and aiomoqt under faults, FETCH and datagrams under faults, JWKS URLs, `admin-tls`, and the deployment files.

## Late changes

A second model that wrote none of the code reviewed these.

| Subject | Verdict |
| --- | --- |
| Datagrams between event loops (`eac944fd`) | No defect. A queue holds at most 4,096 copies of 2,400 bytes, and a datagram is passed on once. Under the race detector, 1.1 million invalid segmented datagrams caused no race or panic. The heap took 19 MiB, the replies were 0.05% of the input, and a session kept answering. |
| Admission by one rule (`42965c3e`) | **A regression on a busy host:** input that completes no handshake uses up the guaranteed rate. See the table below. `2a3291ae` has reverted it, and restored the earlier test. |
| The test of that rule | Stricter on who is admitted, and **weaker on the rate.** It builds its own limiter, so the package's tests pass with a rate of 0 in `Listen`. |
| `f4019c8f`, `f1e3009e` | The first only makes a test serial. The second restores the test of a draining transit relay of `a87bc222`. |
| `acf72f8f` | Accepted. The test keeps the case of #104, but no longer has a completion just before the call. A viewer can take that for its own. |
| `17480fb8`, `0b650914` | Accepted, by reading. The memory test now allows up to 200 batches of names until the relay is not ready, instead of 60, and its viewer must outlast them. The second changes a mock and no assertion. |
| Known issues since `a87bc222` | None has left without an outcome. #127 and #139 are "not reproduced", which is none, and are listed again. |
| Guarantees since `a87bc222` | The four promises are unchanged. **One exception is new:** a relay with 24 links or more on a shared host can end a silent publisher after 3.8 s. The addition to condition 14 was already in the manual. |

The admission was measured on two cores, with a simulated scheduling delay and a CPU share of 30%. Each cell is the admitted QUIC dials of 40, in one run without retries.

| Other input, from one host | Before `42965c3e` | With it |
| --- | --- | --- |
| None | 40 | 40 |
| 735 TCP connections a second that close at once | 40 | 6 |
| 850 Initial packets a second that cannot be decrypted | 40 | 21 |
