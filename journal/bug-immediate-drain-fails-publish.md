# `publish` failed after a drain of 0 s

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** `publish` reconnected and delivered every line, but exited with 1 and "incomplete delivery" in 6 of 6 runs.
- **Cause:** The client confirms its earlier groups with three round trips after GOAWAY. With `drain-timeout = "0s"` the relay closed the session together with GOAWAY, so the client could not know that they had arrived.
- **Fix:** The client ends the GOAWAY stream after that confirmation. The relay still ends the broadcasts at once, but closes a session that has a subscription with a delivery report only at that answer, or after 1 s.
  Other publishers are closed at once, because `@moq/net` never ends that stream.
- **Test:** `TestPublishSucceedsAcrossADrainWithATimeoutOfZero`. 24 of 24 runs on real processes exited with 0 and had each line once, with 3% loss, round trips of 2 to 180 ms, and with or without a fallback.
- **Cost:** Such a session closes four round trips and 150 ms later. A publisher with a fallback moves at GOAWAY, as before.
  If the confirmation takes over 1 s, as above a round trip of 200 ms, a publisher whose next relay has not subscribed by then still reports that frames may be missing.
