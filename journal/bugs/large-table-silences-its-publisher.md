# The move of a large table silenced its publisher

- **Found by** a model tester: a lead of `finds/limits`, in which a drain of two publishers of 200,000 names lost 330,767.
- **How it showed:** All 400,000 names ended at every relay in 2 of 2 runs, on cores that were a third or half busy. They were still missing 9 s after the drain.
- **Cause:** The client wrote its whole table at once, so the next relay's input never drained. That withholds a publisher's evidence, so its new publications became slow and then silent, and their marks renewed nothing.
  The draining relay had exited after 2 s, and the client counted its overlap from when the names were sent, not read.
- **Fix:** The Go package sends windows of starts, each once the relay has answered a BINDING_REQUEST for the previous one, which version 0.4 does too. A window is sized to take 400 ms beyond a round trip.
  The overlap counts from the last answer, and the drain [waits for that](drain-outruns-its-moves.md). The same case then had no end, and the drain took 7 s.
- **What failed:** With a first window of 2,048 after a crash too, 60,000 names had 5,130 and 12,360 false ends, and none in one run without windows. A model tester found the same with 20,000 names and a round trip of 200 ms. The first window is therefore 65,536, and 16,384 after a GOAWAY.
- **Cost:** A round trip per window.
- **Tests:** `TestLargeTableWaitsForTheRelayAndItsEndsDoNot`
