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

## Which groups a move requests

An old origin assumes a group's end, or that an ID is unused, after 0.5 s of silence. It does so also while its publisher is cut off, so those records say nothing about a lagging subgroup.

| Option | Outcome |
| --- | --- |
| The origin assumes nothing until a later object has arrived | Not built. The groups of an idle track would stay open, and origins of 0.4 would not change. |
| Request only groups with a gap in their IDs | Not built. It misses a subgroup that has the last IDs, as in groups of two objects. |
| Request every recent assumed end, and count a refusal as a loss | Not built. Each move of a publisher without FETCH would be an error. |
| **Request the assumptions of the last 2 s. A refusal is a loss only if the group has a gap, or lacks the track's other subgroups.** | Chosen |

`TestMovesOfAnIrregularMoQTTrackLoseNoObjectSilently` has unused group IDs, lags of up to 1.2 s and moves from 0.1 s apart:

| Build | Schedules | Silent loss | Error without a loss | Other reported loss |
| --- | --- | --- | --- | --- |
| Before | 400 | 30 | 19 | 2 |
| After | 600 | 0 | 4 | 2 |

Those six seeds are 140, 210, 235, 368, 489 and 575. Five have a publisher without FETCH, and the sixth concerns only the moq-lite viewer. They were not traced.

**Cost.** A move fetches up to 2 s and one group of media again, if the publisher states no group ends and uses several subgroups, or its log is younger than 2 s.

**Wrong guess:** that the recent records show which groups have a second subgroup. The oldest group has only its end among them, which gave 11 more false errors in 400 schedules.

**What remains.** A subgroup that lags by more than 2.5 s after its group's other objects is not requested. Without FETCH, a lagging subgroup that has only a group's last IDs is
not noticed unless it is the only one beside subgroup 0, and the track has shown it before.
