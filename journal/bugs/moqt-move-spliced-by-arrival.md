# A MoQT publisher's move loses, repeats and renumbers objects

**Found by** a model tester: `protocols` 3, with the cases `move-with-subgroups`, `move-with-publish`, `move-without-fill` and `move-after-crash`.

**Cause.** A viewer spliced two origins' logs by index, which for MoQT is the order of arrival at each. The digest compared index 0 likewise, so a
partial first group counted as a new run. Nothing requested the groups before the new log's first.

**Fix.** The viewer splices such logs by group and object ID, and requests what the previous log has left incomplete. See [the design](../moqt-moves.md).

**Tests.** `TestMovesOfAMoQTPublisherLoseNoObjectSilently` (`-moqt-moves` sets its seeds), and internal/relay/moqt_move_test.go.
