# What the Go package reports about a track

## Problem

At 7e914c8 the client inferred gaps, repeats and ends from frames, checksums and 16 timers, on top of the relay's own inference.
In 20 minutes of ordinary faults on 18 relays, viewers of 80 of 9,667 broadcasts lost last frames without an error, `Subscribe`
hung for 35, and 716 calls of `Shutdown` failed with nothing lost.

## Decision

The client runs the same `media.Node` as a relay. `Subscribe` maps a viewer's events to handler calls and one result, and
`Shutdown` waits for the results of its writers. Six files of inference are gone, and so is the 3 s wait in `Close` at current relays.

| Question | Options | Choice and reason |
| --- | --- | --- |
| A publisher stays unreachable | Wait for good, as before; return `unknown` after 15 s | Return. A crash and a completion during a long cut give the viewer the same input, and waiting is a hang in the second. The cost: a program that outwaited crashes must call again. The first version also counted the viewer's own outages, which ended `Subscribe` after 20 s without Wi-Fi. |
| A loss in the middle, then a departure | Return the error; await the next publication | The first version returned. A live viewer would then stop at a restart because of a gap an hour before, so only a lost last group ends the call. The result still has the loss. |
| Negotiation | One token per extension; one for all | One, `relaymesh-client-1`. Records and the echo ship together, and each token would double the list. |
| A record's position | Implied by its stream; in each record | In each. It costs 4 bytes for small numbers, and lets a stream carry any ranges. |
| The lab's subscribers | Viewers of one node; plain SUBSCRIBEs | Plain. A node merges the up to 1,000 viewers of a track in one session into one subscription, which would have removed the relays' fan-out from every run. |
| Groups above 8,192 lines, which `moq-relay` discards | Split only if one is known to subscribe, as before; always split and send one group a second; always split and order the groups | The last. The first cannot know of a later subscriber, and the second would take 122 s for a million lines. |
| A publisher closes while its origin is down | Announce the name at another relay; dial the origin again | Dial again. An announcement after `Close` could be a reappearance. If the origin stays away for 15 s, both ends report `unknown`. |

## How a publisher learns its publications

A log lists the publications under which it was served, but the origin assigns their IDs.

- **Only before the first request** costs a storm of starts nothing, and was built first. In a soak of 802 broadcasts it gave 8 false
  errors: a viewer's first query met an origin that had just been killed, and the publisher could not say at its next relay that this publication had been its own.
- **At each start** removed them: none in 2,028 broadcasts. It costs two small messages per name, so the Go package does it up to 1,024 names.

The bindings also show when a start reached a draining relay after the next one, which gives the old session the higher ID. The client
then announces the name again. That removed a gap of 356 ms. A longer wait before the move would have used up the lease of all other names.

## What only real processes found

The simulation had passed 84,000 schedules before any of these showed.

| Symptom | Cause |
| --- | --- |
| 14 last frames of a completed track arrived, and were discarded | They came 0.1 s after the successor had been let through. |
| A viewer kept another publisher's catalog after a short takeover | A returning log replayed a group only under a new publication ID. |
| A silent loss of 2 frames, and a false `Shutdown` error, in 2,028 broadcasts | A viewer stopped at the writer's head when the name ended, although no other log had replaced it. |
| `publish` took 15 s to exit, and its lines expired | It waited for an interrupted subscriber before it ended the track. |
| `Subscribe` failed when an application stopped | The `Producer` returned its context's error just before `Close`. The end of the broadcast supersedes an error for 0.5 s again. |
| A million short lines lost 55%, and then took 11.7 s | A client kept 32 MiB of one log, and eviction within a group was quadratic. They now take 3.3 to 4.0 s, against 2.4 to 2.9 s at 7e914c8. |
| Lines were skipped with `result=complete` | The limit of 5 s applied to ordered tracks too, and no skip was reported. |

## Soaks

Each ran on 18 relays, with about 400 faults and 9,700 broadcasts in 21 minutes.

| Runs | Result |
| --- | --- |
| Three seeds, 29,383 broadcasts | No silent loss, unmarked repeat or hang. Two `Shutdown` calls failed with nothing lost. For 6 names, last frames that arrived after a successor's first were discarded and reported. All were fixed. |
| The same seeds after that, 28,651 broadcasts | Another workload starved the host for 90 s, with timer delays of 5 s. Outside the 3 minutes from its start: no silent loss, repeat, hang or `Shutdown` error; two losses whose origin had exited; and one `unknown` for a viewer that had every frame, after two failovers of its publisher. Within them: no silent loss or repeat, but hundreds of reported losses and `Shutdown` calls of up to 55 s. |

The checker flags two more kinds, each about twice per run. A viewer that saw a publication only just before its publisher crashed
reports `unknown`, which is all that it can know. And a viewer that learns late of a completion returns nil while a successor is still writing.

The final code then ran seeds 11 to 13, with 29,286 broadcasts. The checker flagged no hang, no repeat and no silent loss within a track's last run, but it exits with 1.
The histories of its rows have not been read:

| Row | Names, by seed |
| --- | --- |
| `ErrFramesMissing` without a missing frame | 3, 3, 1 |
| Nil with missing frames of an earlier Producer call | 3, 1, 0 |
| Gap in a move, at a relay | 3, 1, 1 |
| Extra restart | 4, 0, 0 |
| False end, at a relay | 0, 0, 2 |
| Stale unreachable publication | 0, 0, 8 |
