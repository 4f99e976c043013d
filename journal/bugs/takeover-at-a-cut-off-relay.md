# A takeover at a relay that is cut off replaced the reachable publisher at `events`

- **Found by** a model tester of the clients. The command of 0.4, which reads one relay, does not have it.
- **How it showed:** A second publisher started at a followed relay 0 to 1.2 s after its links were cut. The command ended the reachable publication, and started it again 6 to 7 s later.
- **Cause:** The relay counts until it reports its isolation, and one stream's takeover needed no agreement.
- **Fix:** A takeover ends nothing while most of the counted streams keep the publication. The second stream's end is output, and the start must come from a stream that ended the name no earlier.
  [Taking it from the first](merged-streams-delay-ends.md) caused reappearances. The first stream's claims count again after 5 s, at its next end, or once the others are overdue or lost.
- **Test:** `TestTakeoverAtARelayThatIsCutOffRestartsNothing`, `TestTakeoverNeedsTwoOfThreeRelays`, `TestSecondPublisherAtAFollowedRelayTakesOverUnlessThatIsCutOff`. The tester's case failed with three delays before, and with none after.
- **Two wrong versions** lost takeovers when the command had been paused, and read one stream's backlog ahead of the others. The first kept waiting for overdue streams, and the second did so if one of them had reported the end.
  A soak showed the first, and a model tester the second. `TestBacklogsKeepATakeoverInAnyOrder` tries 1,000 orders.
- **Cost:** A takeover has the time of the second relay instead of the first, and one that only one relay sees is not reported. In a partition that leaves one relay with the newer publisher,
  the takeover is 5 s late, and the name is absent for the rest of that time if the older publisher leaves. With two counted streams, one still decides.
- **Open:** After a pause of the command of 4 s, a stream can close after its backlog, and a slower one then repeats its takeover as a restart: 20 to 49 of 200 names in 3 of 36 runs.
  `TestBacklogRepeatsNoTakeoverOfALostStream` also fails without this fix, although 42 real runs without it did not show that. No fix was tried; an end from before the last start's own time could be ignored.

## One rule for the gate

A review suggested that `gate.admitsClaim` needs no cases by cause, only that the stream is complete up to the gate's time. That is too weak:
it shows that a relay's changes have arrived, not that the end has reached that relay. In place of the two cases by cause, it fails two tests with the start of an ended run. In place of all cases, it fails five.
