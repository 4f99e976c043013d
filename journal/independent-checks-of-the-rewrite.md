# Independent checks of the new lease, publisher rule and track log

Two model testers that wrote none of the code ran real processes for about 45 minutes each, with 7e914c8 as the control. They found 22 bugs, 20 of them
regressions, although the tests and both simulations passed. The last fixes came after them, and had no independent test.

## Finds

| Find | State |
| --- | --- |
| An `@moq/net` publisher whose 100 streams carried subscriptions could get no listing, and was closed | Fixed: one stream stays spare |
| Relays stayed unready for 16 to 74 s: beside a crashed peer, with one foreign name, and beside a peer without transit | All three fixed |
| Standbys of a large session waited for its whole listing; a cut of 3.1 s restarted most of its names | Both fixed |
| Stateless answers to probes dated evidence too early, and caused false ends behind a border of 7e914c8 | Fixed: the answers keep state. It has no regression test. |
| A first start behind two external relays took 3.2 s instead of 1.6 s | Now 2.6 s |
| A foreign restart on a detour was late; a failover through a border of 7e914c8 was a false end | Both fixed. The second has no regression test. |
| Tokens with a null or empty `aud` were refused | Fixed |
| An origin restarts, and its fastest link is cut 1 s later: a start after 3.4 s | Open, as in 7e914c8. The gate waits for stamps outside the tree. |
| A blocked handler lost an ended track; a viewer's outage ended `Subscribe`; long pipelines skipped lines as "complete" | All three fixed |
| A slow viewer failed its publisher, or stalled | Both fixed. It can still delay `Shutdown` by 5 s. |
| Through 7e914c8: an idle track lost its last frames; a short publication failed the next; frames over 16 MiB vanished | All three fixed |
| A foreign publisher's viewer did not resume after a cut | Fixed |
| A late viewer of a foreign group of 200,000 tiny frames restarts the track | Open |

Of 84 runs with random faults, 82 were exact, and two reported a loss of a publisher of 7e914c8. Neither tester covered saturation, and the only run for leaks took two minutes.

## Checks that are weaker than before

- The simulation dates a queued end from its arrival (condition 8). With the client's time, 126 of 20,000 `lost-end` schedules fail (`TestDelayedEndPassesNoGateOfAnyRelay`).
- The family `external` judges no late start, false end or extra restart, and generates no stall between two external relays.
- The media simulation excuses several kinds of true error, some added after failures. It therefore does not show that a loss needs the loss of the last copy.
- A large table on a slow uplink returned without its whole listing, and a client that listed ended names was caught if it ended them quickly. Both tests went with those behaviors.
- `TestSubscribeKeepsWaitingAfterALostRoute` went with the unlimited wait. A gap under a new foreign ID, and an unannounced change of a foreign publisher, are "unverified" instead of errors.
- Not ported from `internal/forward`: no pause at the reversal of a link or at a takeover upstream, no delay of live frames by a backfill, and the reuse of a subscription's slot.
  21 tests were ported after the check, some with other timing. The test of completed tracks' backlog passes on quic-go, as before, and fails on the peer QUIC.

## Untraced

- `TestSchedulesOnDeliveryReports` has a silent loss with the seeds 101450, 102767, 103021, 105131, 105884, 109915, 111041 and 111369.
- Two of nine overload runs on a shared host had 1,723 and 44,387 stale names.
- An upgrade of 600 relays from 7e914c8 and back counted three lost frames.
- `TestRefusedReplacementWithdrawsPreviousClaim` failed once under load, and then passed 363 runs.
