# Starts and ends for backends

## Problem

A backend could follow broadcasts only as a MoQ client. `watch --json` had no cause, origin, end of the snapshot or position, and one upgrade gave it 6,000 ends for 2,000 broadcasts that never stopped.
Complete and ordered events are the third most frequent request to other relays, and LiveKit's webhooks are reported to deliver a start after its end.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where do events come from? | An observer of the announcer, at the three places where subscribers' view changes | A `Watcher` per consumer. It keeps only the latest state, so it has no cause, time or position. |
| Who pays? | The log exists from a relay's first stream until 5 minutes after its last. Other relays test one flag per change. | A log at every relay: 56 bytes per change at 600 relays for one consumer |
| How is a snapshot consistent? | A scan in steps of 512 records, which the log then overrides for each name that changed meanwhile | One copy under the mutex, which grows with the table, up to 4 million records |
| What does an isolated relay do? | It goes on, as for its subscribers, and its heartbeats state that it is isolated. The command then prefers another. | Closing the stream, which was the first design. With two relays, the crash of the origin would never have given a `timeout`. |
| Order per name at the webhook | One request in flight, with batches | Parallel requests by a hash of the name. One request of 64 KiB per round trip is about 300 events, and a snapshot needs one order anyway. |
| A new snapshot at the webhook | Only its differences | Passing it on: 40,000 events for each restart of a relay, and a consumer that sees the next relay's lag |
| A restart of the command | One snapshot with markers | A state file. It is a new store, and the batch in flight at a crash would still be in doubt. |
| Signatures | Standard Webhooks, three lines of HMAC, tested against its published vector | Its Go module, for those three lines |

Two relays differ by their path delays, so a plain difference of snapshots can undo an end or a start that has just been delivered. The promises bound that lag at 5 s and 3 s, and the command holds exactly those contradictions for that long.
It costs a start that is up to 5.5 s late if only the old relay had lost an origin. No reappearance comes first.

Events are encoded with `encoding/json`, with a pause of 4 ms after each 512. A faster encoder was not tried, since the storm stayed within its budget ([figures](fleet-checks.md)).

The promises hold because the events are the announcer's own changes. The lab's checker has not been run on a stream. The gate for a slow watcher has no counterpart: a slow consumer gets history, with its times.
