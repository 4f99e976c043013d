# Client protocol versions

## Problem

A relay spoke only moq-lite-04. That has no FETCH, so `moq export hls` and `moq fetch` failed, no timestamps, and no token over raw QUIC.
The relay reset PROBE, so a player on a slow downlink stayed on its highest rendition.

## The seam

| Option | Outcome |
| --- | --- |
| A session type per version | Rejected: grants, limits, gates and the drain would exist four times. |
| Translate each version's bytes to 04 below the session | Rejected: timestamps and FETCH have no form in 04, and an end of 06 would need a table of names per watcher. |
| One `clientProtocol` that only parses and writes, over common `namePublisher`, `serveAnnouncements` and `admitSubscription` | Chosen. |

- **Watchers.** `announce.Encoder` is called with the publication's index. Groups are keyed by prefix and encoder value, so stateless encoders (04, 05, MoQT) share
  each end, and a stream of 06 has a group of its own. Its first 64 IDs are in a map, and the others in pages by index. This also replaced the
  decoding and re-encoding for grants with several prefixes.
- **Error codes** are converted in the transport, at the three calls that send one. Converting in the callers would have touched the listener, the driver and every adapter.
  Incoming codes needed nothing, since both tables were understood already.
- **Frames.** 05 and 06 are the plain dialect of `media/lite` with a `v1.Version`. Moves, the wait for late groups and the ends therefore exist once.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The count in ANNOUNCE_OK | A count in advance includes names that end or are held before their turn, and a client may wait for it. Buffering the table takes 2.4 MB per watcher at 40,000 names. | The starts of the first output. moq-net 0.3.18 and `@moq/net` 0.3.4 ignore the count. |
| TRACK | Only a log has properties. Closing its viewer after the answer loses what the publisher writes in the client's next round trip. | The next SUBSCRIBE takes over that viewer. |
| The timescale | A fixed one in microseconds needs no state, but rounds 90 kHz and 48 kHz. | The publisher's. A session remembers what it has stated, and uses its clock if a later log differs. |
| The maximum age towards a publisher of 06 | 15 s also selects the start, so each first viewer would pull 15 s of history. 0 lets the publisher discard groups. | 0.5 s, and 15 s with a floor after SUBSCRIBE_OK. |
| SUBSCRIBE_OK is withheld on an idle track | Waiting for it leaves TRACK unanswered. | The log starts 250 ms after TRACK_INFO without it. Such a log is not partial, so no earlier group is fetched, which was [wrong](bugs/delayed-subscribe-ok.md) if only congestion had delayed SUBSCRIBE_OK. |
| Old groups | `moq export hls` subscribes to no media, so no cache has them. | The log is partial, and the feed sends FETCH. |

## Applications of `@moq/net` on 05

`@moq/net` 0.3.4 selects 05. It passes a TRACK to the application as a further request, and closes that track at once. On 04 it never closes a producer's track,
so an application that wrote without a check worked with 7e914c8, and threw at its first viewer. The JavaScript tests' own publisher did.

| Option | Outcome |
| --- | --- |
| Document the check | Rejected: a working application fails during a rolling upgrade. |
| Prefer 04 to 05 | Rejected: no browser has a rate estimate. |
| Select 04 for a grant that may publish | Rejected: no estimate in a call, or with `--dev`. |
| Assume a timescale | Rejected: it is the application's choice. |
| Send such a publisher no TRACK or FETCH, unless its URL has `timestamps=1` | Chosen. Its frames are then untimed, as they were on 04. Raw QUIC is exempt, since no client of 05 there has this behavior to our knowledge. |

No later order of the requests helps: `@moq/net` 0.3.4 answers TRACK from a running subscription only for a track made with `createTrack`, and 05 has the timescale nowhere else.

## Wrong guesses

- **That PROBE on 04 would serve browsers.** With it, `@moq/watch` 0.4.6 stayed at 720p and 11.4 frames a second on 1.2 Mbit/s, and had no estimate at all.
  `@moq/net` 0.2.8 and 0.3.4 wait for a SETUP before they open a probe stream, also on 04, and lack the final 06. So 05 was needed, which took about 100 lines more.
- **That the window over the round trip is the rate.** It is while there is a queue: 0.9 to 1.5 Mbit/s. On the lower rendition the queue drains, and the same window gave
  8.5 to 10.5 Mbit/s. The player requested 720p again every 1.5 s, 7 times in 12 s. With a limit that grows by 2.5% per sample after a queue, it did so once in 30 s, and showed 29 frames a second.
- **That `moq fetch` without `--group` failed because of the relay.** The client cancels its subscription while it reads. With moq-relay 0.17.10 it hung in 5 of 5 runs, and here it failed or hung in 5 of 5.

`moq-cli` 0.14.10 expects the stream codes of WebTransport on raw QUIC too. Upstream has fixed that, so the relay follows the draft.

## Cost

[docs/moq-lite.md](../docs/moq-lite.md#cost) has the figures: 0.92 to 1.12 times those of 04. In the storm, the p99 at watchers of the whole table was 236 ms against 186, and the RSS 149 MiB against 134.

- The seam and the adapter's changes by themselves, against their parent commit: a storm took 215 ms of CPU time against 212 (five runs, 165 to 260), and a small frame 32.9 µs against 34.8 (three runs).
  The p99 at narrow watchers was higher in the first three runs, 166 ms against 143, and not in five more in the other order, 142 against 143.
- With the IDs in one growing slice of 64-bit values, a new watcher of 40,000 names took 25.7 ms against 16.9, in one run. Pages of 64 values of 32 bits leave no garbage.
- Two of the first three runs failed, because the relay stopped the SETUP stream before its FIN, which makes quic-go's `Close` fail. It now reads that FIN.

## A clean end on WebSocket

`moq import` exits right after its close frame. The relay's next write then failed and ended the session before that frame was read, so the track's result was unknown, in every version:
6 of 9 exporters did not finish. The reader now has a second to end the session first, and 9 of 9 finished.

## moq-lite-07

Today's clients of moq-dev prefer 07, and fell back to 06, on which they report no timestamps. The specification is that of the tag `moq-relay-v0.22.6`.
The only client that installs is the library `moq-net` 0.22.8, so `interop/lite07` gives it a transport and a command line.

The first guess was that 07 needs an adapter of its own, as MoQT has (2,700 lines). It is the plain dialect with other varints, so ends and moves still exist once.

| Question | Options | Choice |
| --- | --- | --- |
| The log of a publisher of 07 | Counting groups needs their order, and two origins would count differently. | A group's number is its start, and GROUP_END an empty record. The log states that with `IsNumberedByTime`. |
| Other timed logs for a viewer of 07 | A timescale of 0 is exact, but loses the timestamps. | `groupClock` derives starts from first timestamps, and keeps the last few groups to name the gaps. |
| Several ranges | A viewer per range would reset the open group when an update replaces a range, and a group may not be sent twice. | One viewer over their hull, with a filter. It restarts at the first owed group. |
| A start within a group | A viewer that starts there knows neither the group's start nor its end. | The viewer starts at frame 0, and the earlier frames are not written. |
| Groups before the origin's subscription | A request per number, as with FETCH, cannot cover timestamps. | Further ranges of the same subscription. Evicted groups are not refetched, since a subscription delivers each once. |
| Confirmation after a gate | Removing and adding the prefix lists all names again, and retires their IDs. | An empty edit. Its answer follows the ends on the same stream. The draft does not forbid a publisher to hold an end back behind it. |
| Renewal | The union of tokens, as in the draft, needs grants that change under watchers, publications and gates. | The grant is fixed, and a token that covers it replaces the credential and the expiry. |
| Compression | Forwarding it needs an inflater per viewer of another version. | The origin inflates. The state of a group is only its window, since each frame ends with a flush. |

Wrong guesses:

- **That positions could be refused for a log with sequences,** as the draft allows. `moq-net` resumes with them after it has changed its relay, so its subscription failed with "not supported".
  A second viewer now searches the cache for the timestamp.
- **That a chain of one relay is the publisher's own,** as with hop lists. A plain client sends none, so one relay in it means that the client forwards another relay's claim.
- **That an equal timestamp could be raised by 1.** `moq-net` stamps an untimed track of 06 with 0, and a viewer that had paused lost 47 overtaken groups, for which no start was left. Each now keeps one.
- **That TRACK and FETCH could stay with the publication of their request.** A viewer that joined just after an origin's crash waited for the lost one, and was told of no restart. They now follow a move, in all versions.

The first encoder made garbage for each identity. A start now allocates nothing, and still costs a watcher 1.4 times that of 04: each stream numbers its own starts, so no bytes are shared.
A publisher's storm costs 1.5 times, for two tables of claims and a SHA-256 per identity. Both miss the target of 1.2. [Frames and single names](../docs/moq-lite.md#cost) meet it.

Not done: a start at a time (it needs the span that holds it, which a log cannot look up), track lists, datagram tracks, and sessions of 07 in the media simulation.

## Tests and a slow host

- `TestEachPairOfVersions` had been slowed to 800 groups a second after it starved its relays under the race detector. Its own waiting took more CPU time than its relays' loops: each pair polled every 5 ms, and
  formatted a failed comparison or sorted all its frames. One of these waits alone was 22% of a profile in which the relays' event loops were 6%. With one poller, 2,450 groups a second pass on two cores.
- The JavaScript suite was run with all its processes stopped for 7 s about every 25 s. Three tests that expect no end fail then, because a relay that resumes after a lease must end its broadcasts,
  and Chromium gives up a handshake after 4 s. They were left strict. Two limits of 5 s now apply to the time in which the host ran.
- At a load of 400 a route left its starved transit relay before the test killed that. The test now continues until each path has lost the relay in use.
- The two tests of a burst failed or hung 5 times, during such a stall or at loads of 140 to 500. Node writes the burst in 0.5 s of CPU time, and answers no ping meanwhile. Blocking it for 6 s reproduced one kind: the name ends, the subscription is reset, and a helper waited for its first group without a timeout. They now run alone.
