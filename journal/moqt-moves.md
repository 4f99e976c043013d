# Splicing the logs of a MoQT publisher

**Problem.** Two origins give one object different indices if subgroups lag, or if the second lacks the start of the group. [Four cases](bugs/moqt-move-spliced-by-arrival.md) showed it.
The invariant: each viewer gets each object once, in its group, or its result reports a loss.

| Option | Outcome |
| --- | --- |
| Each viewer records every ID that it passes | Up to 32 KiB per viewer and group with sparse IDs, and work for each frame without any move. Not built. |
| Each adapter removes repeated IDs | Three implementations, and the Go package does not know which log is behind. Not built. |
| The origin fills from the viewer's group | It knows only the first viewer's, and the publisher of the cases answers any fill with its newest group. Not built. |
| **The cursor reads the IDs from the previous log's cache, at the move** | Chosen. A viewer without a move has one more nil check per record. |

The groups of an outage are requested only after the previous log has had its turn. At once, a publisher without FETCH would refuse groups that the old origin was about to deliver.

**Version 0.4** splices by index. Its origin restarted the name for a partial group, which was at least honest. Without that restart it would have passed wrong objects.
So the origin puts the first object at the index of its ID, behind an assumed empty record, after which 0.4 reports the rest of the group as lost.
That record was first not assumed, so 0.4 continued exactly if the two logs adjoined. A model tester showed that its MoQT viewers otherwise lost objects without an error, in 21 of 24 moves.
An assumed record up to the last index but one would report only real gaps, but none of a single object.
An origin cannot tell that a PUBLISH follows a move, so viewers at 0.4 keep their bug there, and with lagging subgroups.

## Cost

Medians of three alternating runs on two cores of a busy host, before and after all changes to `internal/media` since 175739a4:

| Benchmark | Viewers | Before | After |
| --- | --- | --- | --- |
| `BenchmarkFanOut`, per viewer | 1, 100, 10,000 | 936, 306, 752 ns | 824, 328, 866 ns |
| `BenchmarkJoinAndLeave` | 1, 100, 10,000 | 3.6, 28, 42 µs | 4.4, 29, 65 µs |

The runs of one build differ by up to 70%, so these neither show nor exclude a small cost. The work of a move itself was not timed.

## Wrong guesses

The seeded test found these after the four cases had passed.

| Guess | What showed it |
| --- | --- |
| Only a log that returns replays its open groups | Every new log of a Go viewer takes that path, so dropping the splice there dropped it always. |
| A spliced log is the newest | When a PUBLISH ends, the name returns to an idle earlier session, whose cursor cut off the end of the track. |
| A group with one stream shows a track without subgroups | The other streams of a log's first group can have ended before it. The next group was then closed early. |

**What remains.** An old origin assumes a group's end after 0.5 s of silence. If a subgroup lags by more than a whole group when the publisher falls silent, its object is not
requested, and the result is `unverified` (2 of 500 schedules that had groups of two objects).
