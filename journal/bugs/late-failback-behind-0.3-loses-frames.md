# A failback behind 0.3 loses the last frames of the stopped log

- **Found by** a model tester of [the notices](../takeover-notices.md), with real processes.
- **How it showed:** With an origin of 0.3, a takeover of 3.5 s lost 19 to 21 frames in 4 of 4 runs. Before the notices, that began at 4.5 s. The viewer reports `unknown`.
  `Shutdown` fails if the origin has 0.3, but succeeds if a transit or an edge has it, as with 0.4.
- **Cause:** The replaced producer writes until its last subscriber has been gone for a moment, and a relay of 0.3 serves only the running production. A failback after the stop cannot fetch those frames.
  The tester inferred why the window has grown: two clients' queries for the head no longer wait for each other, so the viewers leave up to 1 s earlier.
- **Tried:** A producer that continues for a lease after the takeover notice of an origin of 0.3, as it does at a current origin. One run each:

  | Takeover | Lost frames | With the longer production |
  | --- | --- | --- |
  | 3.5 s, origin of 0.3 | 19 | 0 |
  | 6 s, origin of 0.3 | 19 | 0 |
  | 10 s, origin of 0.3 | 19 | 99 |
  | 6 s, transit of 0.3 | 20 | 20 |

  It only moves the limit, and makes each longer takeover lose five times as much, so it was not kept.
- **Fix:** None. The frames would have to cross that relay as a part of the next production, which was not tried.
- **Test:** `TestLateFailbackBehindThePreviousReleaseLosesNoFrame` is an expected failure, which showed in 5 of 5 runs. It needs the binary of 0.3, and so runs in real time. No test covers the success of `Shutdown`.
