# Forwarding frames across reroutes

A rolling upgrade must lose and repeat no frame. moq-lite-04 has no message that moves a subscription, and its only way
to resume is a start group in a new SUBSCRIBE.

## Choice

The starting design resumed at a group boundary, which cuts the group in progress: up to 2 s of video. Instead, a relay
caches each group as one byte sequence with frame sizes in their shortest encoding, so an offset is the same on every
route. After a reroute it asks for the oldest incomplete group, skips the bytes that it has (comparing them, which detects
a publisher that reuses group numbers), and continues the open downstream streams. Subscribers need no support for this.

Three rules surround it:

- SUBSCRIBE_OK is sent only once every relay up to the publisher has the subscription, and the old subscription is kept
  until then. A draining relay therefore knows when it can leave.
- SUBSCRIBE_OK carries the publication ID in a field that other implementations ignore. A client's or an older relay's SUBSCRIBE names no publication,
  so a subscription that races with a takeover would otherwise join the groups of two publishers.
- A track outlives its last subscriber by 5 s if that subscriber's session failed, and by 0.5 s otherwise. Its origin
  waits longer: see below.

## What each part gains

Five relay processes, routes of two and three links of 80 ms, 20 frames a second in groups of 5, 154 frames in all. The
transit relay of the shorter route is stopped or killed. Three runs each, with one part removed at a time.

| Build | Drain: lost | Drain: longest gap, ms | Kill: lost | Kill: longest gap, ms |
| --- | --- | --- | --- | --- |
| Complete | 0, 0, 0 | 130 to 132 | 0, 0, 0 | 2,102 to 2,272 |
| No start group after a reroute | 0, 0, 0 | 131 | 38, 38, 43 | 2,147 to 2,343 |
| The drain does not wait for subscriptions to move | 0, 0, 0 | 538 to 558 | 0, 0, 0 | 2,149 to 2,225 |
| No retention after a failed session | 0, 0, 0 | 130 to 132 | 0, 0, 0 | 2,099 to 2,198 |

No run had a duplicate. The drain's 130 ms is one frame interval and the extra link. Retention gains nothing here, because
a killed relay's session stays open; it is for a session that closes before the reroute, which
`TestTrackOutlivesTheClosedSessionOfItsLastSubscriber` covers.

## Rolling upgrade

The `upgrade` scenario, reduced to 60 relays, 2,000 broadcasts and 70 s, with 4 to 12% of its subscribe events. Only
subscribers whose own relay and publisher's relay stayed up count. No run had a duplicate.

| Runs | Conditions | Restarts | Lost frames |
| --- | --- | --- | --- |
| 5 | Enough CPU for most of the run | 0 | 0 |
| 1 | The same | 0 | 1: a gap that opened 0.5 s before the run's end, probably a group still in flight |
| 2 | 8 cores shared with other load; in one, the relays got 1.8 cores instead of 3 to 4 | 24 and 20,642 | 0 and 2,905 |

Without CPU, leases expire and drains reach their timeout, so the guarantee needs headroom.

## Successive reroutes

An audit lost 4 frames in a 5.3 s gap with no end, while an origin's two peers were paused one after the other. Reading the
package for such cases found seven. Each has a test in `resume_test.go` that failed before its fix.

| Cause | Fix |
| --- | --- |
| A transit relay cancels before the new route subscribes, after a pause or in a transient cycle. The origin dropped the track 0.5 s later, and the publisher stopped. | A departure is now FIN, and anything else a reset. After a reset the origin keeps the track for the cache's duration. |
| The cache held 5 s, but proofs can keep a broadcast announced while no route lasts long enough to deliver a frame | 15 s: twice a lease, a retry delay and a 2 s round trip. A slow client still skips groups after 5 s. |
| Retries on a standing route stopped after 8 s | They stop after the cache's duration. |
| Only new data reset the retry count, so a quiet track ended at its 13th failure | A subscription that lasted 1 s resets it too. |
| A reroute before the first group arrived resumed at the newest group | SUBSCRIBE_OK states the first group. |
| A track that completed during an outage lost its last groups, and was produced a second time | The origin keeps a completed track for subscribers with a start group. |
| The old newest group of a lagging next hop was taken for renumbering, which ended the subscription | Renumbering also needs 15 s without data. |

The existing random test had hidden the first cause: one of its viewers was at the origin and kept the track alive.
`TestRandomOutagesLoseNoFrame` has one remote viewer; 19 of its 20 seeds failed before, and none does now. A variant
with closed sessions, packet loss and viewers that join, which is not in the repository, passed 500 seeds.

| Option for retention | Why not |
| --- | --- |
| Every relay keeps a track after a reset | The old route carries frames for 15 s after each reroute, and a draining relay keeps the one above it from leaving. |
| The origin always keeps a track | Every publisher produces for 15 s after its last viewer has left. |
| A new reset code for an interruption | An older relay sends code 0 in both cases, which would count as a departure. With FIN it errs towards keeping the track. |

The cost is a cache up to three times as large, within the same byte limits.

Real processes do not show the gain. One run each, before and after, with 5 frames a second in groups of 3: three pairs of
pauses of an origin's two peers, 24 relays under random faults (42,600 frames) and an upgrade of 60 relays (33,500 frames)
lost and duplicated no frame of an undisturbed subscriber with either build.

Not changed: when a relay ends a broadcast and starts it again, the subscriber's new subscription starts at the newest
group. The 173 frames of the overloaded 600-relay upgrade came with 4.5 million such restarts, which can explain them.

## Old groups after a restart, and a takeover behind a cut

The second audit found 189 frames repeated across a restart, and 5 frames lost at two subscribers whose region was cut off
during a takeover of 2 s. The runs were not replayed. Each cause below gives the same symptom in virtual time, in a test in
`restart_test.go` that failed before its fix.

| Cause | Fix |
| --- | --- |
| A new subscriber started at the newest *cached* group. A relay that resumes has none, or only those from before the outage, so the subscriber got the whole backfill. | SUBSCRIBE_OK states the source's newest group instead of the first that it will send, and new subscribers start there. The first group is the lower of that and the request, which older relays compute already. |
| Below the relay that reroutes, the route returns on the same session and no SUBSCRIBE_OK is sent. The cache is then up to a grace period behind. | The first subscriber after a loss of the route makes the relay subscribe again. |
| At a takeover the origin released the track, and the publisher stopped. | The origin resets the subscribers and keeps the track for 15 s, as after an interruption. Tracks are keyed by publication. |

Subscribing again after every loss would be simpler, but would repeat each subscription below a failure during the reroute
itself. Dropping old groups in the Go client would cover no other client, and would silence a publisher that renumbers.
The cost of the third fix is that a displaced publisher sends for 15 s more, to its origin only.

With three real relays, a cut of 2.2 s and a takeover of 1.2 s inside it, the subscriber lost 15 frames before and none after,
in one run each. A variant of the random outages with viewers that join and leave, which is not in the repository,
lost no frame in 120 seeds.

## Takeovers that have not reached every relay

In the third audit's `dense 40 4000 131`, a relay showed the older of two publications and had no frame for 5.66 s: the takeover
had reached the origin, and a relay served only the publication that it showed. The routing table already had a route for each
publication. A peer's SUBSCRIBE now names one, and each track follows its own publication's route.

| Option | Outcome |
| --- | --- |
| Keep feeding the peers' existing subscriptions | Not enough: the tests of a new subscription and of a reroute fail with only this. It is kept for the build `baseline`. |
| The ID as the end group, or as an alias in the name | Not built. `baseline` applies the end group, and would find no such name. |
| **The ID as the maximum latency** | `baseline` ignores the field. Only relaymesh peers are sent the ID or may use it. |

This replaces the origin's 15 s for a displaced track, so a displaced publisher now stops when its last subscriber has left.

| Longest pause while the older publication was shown, s | Before | After |
| --- | --- | --- |
| `dense 40 4000 131`, which has silent failures too | 4.92 | 2.78; 2.82; 2.52, all at such a failure |
| `drain 40 4000 157`, no `baseline` | Not run | None above 0.7 |
| The same with `baseline` as the v1 relays | 2.72 | 2.68; 2.75; 2.80; 2.96 |

The last row is the audit's pause of 3.05 s, which is therefore no fault of a drain. A takeover began at 7.3 s, and two drains
delayed it until 11.2 s in one region. Frames stopped there at 8.5 s, 0.5 s after the takeover had reached the older origin's region.
`baseline` relays on the route still do that: they reset the subscription, and answer each retry with the newer publication.

The first version had two faults, which only this mixed trace showed. Both made `baseline` relays pass old groups to new subscribers.

| Fault | Runs | Fix |
| --- | --- | --- |
| A `baseline` relay's SUBSCRIBE, meant for the newer publication, kept waiting on the older one's track. | 3 of 3 | At a takeover a peer keeps its subscription only if it named the publication or was told it. |
| After a lease had expired, tracks lingered 0.5 s per hop. They probably resumed after the restart. | 2 of 3 with the first fix; 0 of 4 with both | A hidden publication counts as absent without a route or a lease. |

## Frames after the next start

`cap 40 2000 151` reproduced the audit's old frames. A subscriber saw the end at 15.121 s and the start at 15.515 s, and got 44 frames
of up to 4.4 s ago by 15.575 s. That was within the old subscription's teardown of 0.5 s, and the new subscription began after it.

The relay and the Go client now end a teardown at the next start. Three runs had no old frame. The exception is a publisher that
has left: its end can overtake its last frames, and cutting them off would lose data whenever a standby follows. Ending
every other subscription at once was not tried, since after an origin's failure thousands of resets would compete with the ends.

## Watch while its relay fails

The audit's 5.37 s: the publisher was cut off at 25.56 s and left at 26.23 s. The client's relay was paused at 26.83 s, before the
lease ran out. The client noticed that 2.76 s later, and then waited its 2 s for a fallback to repeat the name.

A relay may take 4.8 s to send an end, and moq-lite-04 does not tell the client how much of that has passed. The client's
tolerance therefore adds to it. The bound of 9.8 s is now documented, and the client's 5 s of it are tested. The behavior is unchanged.

| Option for 5 s in all | Why not |
| --- | --- |
| End everything after 200 ms of silence | Two lost packets would restart every broadcast. |
| Send the age of the relay's oldest lease | One dying publication would leave those 200 ms for all. |
| Send each aging lease on a private stream | Sound, but not built. It needs heartbeats to every client and a scan for aging leases, and covers neither other clients nor older relays. |

## Pauses while thousands of tracks move

The audit suspected the executor for pauses of up to 0.86 s in `tracksdrain 40 4000 107`. A build that logged every hop had a
pause of 0.6 s at that drain, while tasks there waited for at most 126 ms. The drain reversed a link in a ring. The relay that now
routed through its subscriber reset that subscription, although it still had frames for it, and the subscriber's new route took
0.5 s to accept. A peer's accepted subscription now stays until the peer releases it.

On saturated cores the executor's queue did reach 380 ms, and the first data followed SUBSCRIBE_OK by 130 ms. A test that is not in the
repository rerouted 3,000 tracks in one process on 2 cores, and took the longest pause of 8 tracks with a frame every 5 ms. Each row has 30 reroutes.

| Build | Median, ms | Longest, ms |
| --- | --- | --- |
| One queue; the previous upstream ends at SUBSCRIBE_OK | 304 | 655 |
| A queue for writes, alone (an earlier series of 18; one queue had a median of 290) | 308 | 861 |
| The previous upstream stays until the new one has caught up, alone | 279 | 489 |
| **Both** | **140** | 512 |
| Both, and a subscription's first group waits with the other tasks | 176 | 499 |
| That, and a yield after every 18 other tasks | 157 | 361 |

Real meshes show less. On 8 cores the longest gap in the 3 s around that drain was 383, 277 and 305 ms before, and 307, 284 and 261 ms after.
The whole runs had 10 to 20 gaps above 300 ms before and 3 to 40 after; they include packet loss and drains of an only path. Another run after had 658 ms
around that drain. With seven such drains on 6 cores of a busy machine, the longest gap varied from 0.3 to 1.5 s and no build was
distinguishable. A relay without CPU time still pauses frames. `BenchmarkFanOut` took 6.0 to 7.9 µs per frame before and 6.1 to 7.6 µs after.

## Real video

Chromium's fake camera (20 frames a second, with audio) went from `@moq/publish` 0.2.17 over two v1 links and a v2 link to
`@moq/watch` 0.4.6, once per transport. Through a drain the player decoded 80 of 80 frames, at most 71 ms apart. A killed
transit relay paused it for 1.4 s; the missed groups then arrived out of order and the player skipped most of the late audio.
A late viewer, pausing, a camera switched off and on, and a returning publisher all worked. Nothing had to change.

## Mistakes

- Above the cache limit every track was cut to 256 KiB, less than one group of HD video, so a few large tracks truncated
  all others. Each track now keeps an equal share.
- A track accepted subscribers only while its broadcast had a route. The end of a three-line broadcast overtook its
  SUBSCRIBE_OK, and the subscriber got nothing. The tests had only long broadcasts; the manual's first example found it.
