# A gap after `moq-relay`'s cached group was not reported (reduced)

- **Found by** a model tester, with no fault.
- **How it showed:** A viewer joined 1.2 to 1.7 s after the last one had left a moq-lite-04 publisher at `moq-relay` that serves only its newest group. It got a stale group, a gap of 2 to 10 frames, and no error.
- **Cause:** `moq-relay` first serves the last group of its earlier subscription. The border took a gap for a loss only after two groups, and otherwise for unused numbers.
- **Fix:** Two consecutive numbers after the gap show the series too. The decision waits for the third group while the second is arriving. Each kind of viewer now gets its error.
- **Test:** `TestGapAfterTheFirstGroupOfAnExternalRelayIsALossIfConsecutiveGroupsFollow`.
- **Cost:** Behind a plain relay, a publisher that skips numbers once after its first group gives `unknown`, as one that skips them later does. A sparse track's first gap is settled up to one group later.
- **Still open:** The viewer gets the stale group, as `moq-relay`'s own viewers do. Nothing on the wire marks it, so dropping it would delay every first frame by a wait for a later group; that was not tried.
  The gap stays silent if the track pauses for 2 s or ends before its third group (`TestCachedGroupOfAnExternalRelayPrecedesNoSilentGapInASlowTrack`, expected to fail).
  A stale group that is cut short and directly precedes the live one counts as abandoned by its publisher (`TestTruncatedCachedGroupOfAnExternalRelayIsNoSilentLoss`, likewise).
