# What to shed when memory is short

One viewer of 40 tracks with frames of 8 MB took an edge with `max-memory-mib` 256 to 611 MiB, and the relay then closed another tenant's sessions (`finds/limits`, `large-frames-from-peer`).

## Incomplete frames from a peer

A link cannot be closed for its memory, and belongs to no credential. The tenant is therefore the first segment of the name, as in the cache.

| Option | Result |
| --- | --- |
| Pause the streams that do not fit | Not built. Three paused streams fill the 24 MiB that media has of a link's window, and then block the frames that were admitted. |
| Let the sender start few large frames at a time | Not built. It bounds neither the sum of many links nor a sender of 0.4, and needs the size of a record before the reader takes it. |
| Discard the frame, and fetch it again | Not built. The sender would send all 320 MB in each attempt. |
| Cancel the subscription, and handle that like a reset by the upstream | 194 MiB and no false end, but 35 of the 40 subscriptions were refused, because a log without a record was not retried. |
| The same, always with retries | Chosen. All 40 are served, but buffer pools kept 55 MiB, and the guard closed small sessions in 2 of 2 runs. Without pools above 256 KiB: 198 MiB, none closed, and another tenant's longest gap is 0.3 s. |

The same applies to a publisher's frames. Closing its session ended all its names, and it returned with the same frames.

The shortest incomplete frames go first. Otherwise the ones that are about to finish would be cancelled at each attempt.

## Frames that are being sent

A stream refers to its payload, so an eviction frees nothing while a slow subscriber has the frame. Charging each stream for it would count a keyframe once per viewer. Counting it while it is cached would close fast viewers of a small relay.
So the loop counts references to each payload above one turn, and the cache reports evictions. An evicted payload counts once in the whole process, and is divided among its streams only when something has to be shed.
That alone closed a fast Go viewer of three frames of 30 MB at a relay with 512 MiB. So a Go client is sent at most 40 MiB of such payloads at a time, and its further frames wait in the cache.
With one limit for both kinds, incomplete frames from a peer still got such a viewer closed at 34 MiB, as a model tester found. Evicted frames are therefore shed only once they alone take half of `max-cache-mib`, as a full cache would. Until then incomplete frames keep half of their limit.
Other viewers were closed likewise. Their flows cannot foresee a frame's size, so they get no turn beyond the 40 MiB, unless they have had only small frames.

## Sessions

Credentials are levelled from the largest down, by estimated bytes. Estimates within a factor of two, or below 256 KiB, count as equal, and the newest session then goes first: memory that no estimate includes more likely belongs to that.
Broadcasts count only beyond an eighth of the limit. Otherwise a herd of viewers with a token each would cost the largest publisher its session.
A collection counts what is allocated while it runs, so a burst of frames looked like 189 MiB of live memory between two readings of 125 to 175. Sessions that hold under an eighth of the excess are therefore closed only once that has lasted for 2 s.
