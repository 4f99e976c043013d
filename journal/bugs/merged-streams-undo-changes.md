# The merge of three event streams undid changes

- **Found by** a model tester of the clients. The command of 0.4, which reads one relay, has none of these.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A finished takeover was repeated, with a false end and the start of a departed publication. | A stream that was under 2 s late counted, and its end of the returned standby looked new. | A takeover ends a name at once only if its stream has caught up with that name's last start. | Two cases of `TestSeveralStreamsOutputEachChangeOnce` |
| 3 to 9 of 200 names that ended during their publisher's move started again. | A late stream's move had a higher ID than the gate. | After a departure or a takeover, that run needs a start, not a move. | `TestNameThatEndsDuringAMoveStartsOnlyOnEvidenceFromAfterItsEnd`, `TestTakeoverDuringAMoveRestartsOnce` |
| A standby was missing for 4 s if its winner had left while the only followed relay restarted. | The end by `resync` gated every lower ID. | The publication that the relays have instead starts with that end. | A case of `TestChangeOfRelaysOutputsOnlyRealDifferences` |

- **Cost:** If only one relay takes a move for an end, and is lost before it starts the name again, the name returns after 5 s.
- The tester's fourth find, a takeover at a relay that is cut off, has [its own entry](takeover-at-a-cut-off-relay.md).

The same tester then found three more:

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a drain, a name with a standby ended for 2 s. | At its exit the draining relay returned to its own publication, and the merge followed that move. | A move to a lower ID needs all counted streams. | `TestMoveToAnOlderPublicationNeedsAllRelays` |
| A departed publication started from a late stream. | The stream that had set the gate passed it with any ID, and a higher ID passed from any stream. | No stream starts a departed ID, and a takeover waits until its stream has reached the time of another's departure. Holding it for the whole gate delayed a live successor by 5 s, as a further tester found. | A case of `TestSeveralStreamsOutputEachChangeOnce` |
| After an outage of the command's network, differences replaced the events. | The first probe to get through chose the relay. | The relay that has the position is probed again, for up to 1 s. | `TestRelayWithThePositionIsPreferredAfterAnOutage` |
