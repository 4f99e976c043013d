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
- SUBSCRIBE_OK carries the publication ID in a field that other implementations ignore. SUBSCRIBE names no publication,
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
