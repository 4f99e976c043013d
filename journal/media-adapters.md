# Frames of neighbors that carry no records

Browsers, `moq-relay` and the release 7e914c8 speak moq-lite-04, which states neither a track's identity nor its gaps nor its last group.
The former forwarder had their special cases in every step, and over 20 known bugs came from those. The track log has none of them: `internal/media/lite` appears to it as
an ordinary neighbor, and runs an ordinary viewer for each incoming SUBSCRIBE. It has no I/O, so the media simulation runs it too.

## What is one log?

| Option | Result |
| --- | --- |
| Derive the log's ID from the publication and the track, so that all relays agree on it | Rejected. `@moq/net` can number the groups of each subscription from 0, so two objects would have one position, and a cache would drop the second silently. |
| Compare the content of repeated frames, as the Go package did | Removed at first, because it drops a new group that equals an old one. Restored in the Go package only: programs written for 7e914c8 do not test `MayBeRepeated`, and got 19 frames twice in a run with random faults. A stated departure clears it. |
| Each plain subscription is a new log | Chosen. Nothing is merged without proof. The price is that a reroute resumes nothing. |

A delivery report of 7e914c8 names the production, so its log continues across subscriptions. That release passes on nothing of a log but its ID,
so IDs from 2^52 mark the logs that an adapter has written.

## Crossing `moq-relay` exactly

| Option | Result |
| --- | --- |
| A side track with the delivery report | Rejected. The frames would still come from the cache of `moq-relay`, which joins two productions. |
| A name that each relay announces for itself | Rejected. Foreign subscribers would see it, and it would bypass the access rules of `moq-relay`. |
| A mark in the hop ID of a Go publisher | Rejected. `moq-relay` may omit that ID. |
| A subscription to `NAME/.relaymesh`, with the request in the track name | Chosen. It is routed and authorized like `NAME`, and a foreign library refuses it without asking its application. That refusal costs a round trip. |

Each tunnel has a nonce, which also defeats the fan-out of `moq-relay`: ten Go viewers cost their publisher 8.83 copies. With referrals to a shared tunnel they cost 1.05.
A log under 2 s old is still sent to each of them from its start.

`moq-relay` refuses a name that has ended, so a tunnel cannot fetch last frames after an outage. Another live name could carry the request, but that would bypass its access rules.

## What failed

- **Learning a plain source's head from a second subscription.** A relay answers from its cache while its own route is down, so that proved nothing. The head is now assumed after a delay, which is a whole lease if a frame is overdue.
- **Trusting FIN on a group from 7e914c8.** It also sends that for a group that a moving publisher continues elsewhere. The FIN of the newest group is withheld until a later group or the completion.
- **Deciding on a reset by the age of the last foreign Ended.** Viewers of a restarted name hung. A query for the route decides now.
- **Omitting SUBSCRIBE_OK in a tunnel.** `moq-relay` then never unsubscribed, and `Shutdown` took 16 s instead of 2.5 s. The first guess, that the Ended caused it, was wrong.
- **Following every referral.** In the simulation, where no relay shares a track, a joined tunnel was referred to itself once per round trip.
- **Resuming a log where the viewer had left it.** After two detours over a plain hop, that repeated 354 frames. Groups from a copy of a Go publisher's log now count as delivered, which leaves 19: the open group at each change.

## Silent losses behind 7e914c8

With delivery reports on half of the links, 54 of 3,000 schedules had a silent loss. The steps were measured in this order. Each changes the later random draws, so the counts are approximate.

| Step | Schedules with a silent loss |
| --- | --- |
| A viewer that has waited requests the groups before an adapter's start | 26 of 3,000 |
| Log IDs are derived as in 7e914c8; an assumed head is asked for twice; a failure waits 0.5 s; a known head overrides an assumed end | 13 of 6,000 |
| Those waits become 1.5 s and 1 s | 11 of 10,000, with 10 new false errors and a hang |
| Skips count in the requested groups; an assumed head ends no report; the assumed end of an earlier publication is ignored | 3 of 10,000, and 1 false error |

On 20,000 fresh seeds, about 318 schedules failed before and 8 after. Four of those end as unverified, and four as complete. Two of the latter have a known cause:
an adapter counts a log's age from its own request, so a viewer that started between that and the log's true start takes the log for an older one.

Not built: stating a log's age or first group in the report. Both ends in the simulation are this adapter, so it would pass there, but an origin of 7e914c8 states neither.
Tunnels cannot cross that release either: it routes only exact names, and its publishers would call their `Producer` for the reserved track.

The false errors came from serving an ended publication from group 0, which stated a first group that the log never had.
A track that lost its last frame after 15 s of idleness looked like a report that overtook its group. The cause was in the viewer: the offer of an ended log started a timeout that had already passed.

## Evidence and cost

`test/faults` runs the real 7e914c8 as publisher, origin, transit, edge or viewer: 32 mixes, each with 8 events (`-all-mixes`), and a rolling upgrade with its rollback.

The estimate was 1,700 lines. The adapters have about 4,000, of which tunnels, which the estimate did not include, take 740, and the delivery report 430.
