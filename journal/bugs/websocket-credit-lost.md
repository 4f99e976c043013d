# A JavaScript WebSocket subscriber stalled after many cancellations

- **Found by** a model developer, with the real library.
- **How it showed:** A subscriber of 5 MB/s stalls after about 70 unsubscriptions, and is closed 30 s later.
- **Cause:** `@moq/qmux` ignores data and resets for a stream that it has cancelled, and returns no credit for them.
- **Fix:** No sender that keeps to the stated limit can avoid this, since bytes in flight at a cancellation are unavoidable and each shrinks the window for good. The library does not count them against its limit either.
  The relay therefore exceeds the limit by a quarter of the window if it is blocked, the script has answered a ping, and over half a window may have gone to cancelled streams since the client last caught up.
  With the real library, a subscriber of 5 MB/s stalled at its fifth subscription before, and completed 300 after.
  The estimate of the ignored bytes never exceeds those without credit. Before that bound, a client that credits every byte could get too much, in 3 of 100 runs of the second test below, and since then in none of 600.
- **Failed attempt:** A wait of 0.75 s before every refund did not get through 600 subscriptions in 200 s.
- **Test:** `TestClientThatCancelsGroupsKeepsItsSession`, `TestCancelledGroupsDoNotRaiseTheLimitOfAClientThatStopsReading`. Their client is a scripted model that enforces its limit.
  `TestClientThatCancelsHalfAWindowGetsNoMoreThanItsLimit` is an expected failure: the library and a client that enforces its limit can send the same frames, so a relay cannot serve both.
- **Cost:** A client of QMux 02 that enforces its limit, cancels that much and then stops reading for 0.75 s while it answers pings, closes its session with a flow control error. No such client is known.

## Which clients get a refund

The first fix applied to QMux 01 and 02, and listed the stall of QMux 00, which has no ping, as open. The sources of eight releases show that the draft identifies the defect:

| Releases | Newest draft | A frame for a cancelled stream |
| --- | --- | --- |
| `@moq/qmux` 0.0.6 and 0.1.3 | 00 and 01 | Opens the stream again, and counts against the limit |
| Rust `qmux` 0.1.3, 0.2.0 and 0.3.1 | Before 02 | Has no branch that ignores it |
| `@moq/qmux` 0.3.3, Rust `qmux` 0.4.1 and 0.5.3 | 02 | Is neither counted nor credited |

This is by reading; only `@moq/qmux` 0.3.3 was run. `@moq/net` and `moq-cli` pin the draft only for MoQT, which relays do not serve over WebSocket.
Refunds are therefore limited to QMux 02, and the earlier drafts never get more than their limit (`TestClientOfAnEarlierDraftGetsNoMoreThanItsLimit`).
The test of a stall on QMux 00 was deleted, because it scripted a client that no release is.

| Other option | Why not |
| --- | --- |
| Identify the library by its transport parameters | The Rust crate sends the same ones, in the same order. |
| Identify it by `Origin` or `User-Agent` | The Rust crate has the same defect, so native clients need the refund too. |
| Make the client credit the final size of an empty stream | That uses as much of the limit as it returns. |
| Close the session before half a window is lost | It conforms, but costs a reconnection per 512 KiB of cancelled data. |
