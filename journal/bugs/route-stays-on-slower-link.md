# Routes never left a link whose delay had risen

- **Found by:** Two independent model testers, of the core and of recorded client histories.
- **How it showed:** A minute after a link went from 5 to 400 ms, routes still used it beside a path of 20 ms.
- **Cause:** The link's cost came from the minimum round trip of the whole session.
- **Fix:** The minimum rises after 15 s of higher samples, if the increase is 4 times their spread. While a window is full, only the base round trip counts.
- **Failed attempts:** The first samples after a change have one direction on each path, and spoiled the first 15 s. They are now skipped.
- **Tests:** `TestMinRoundTripFollowsLongerPath` in `internal/transport/peerquic`. `TestMinRoundTripIgnoresQueuesAndBusyHosts` guards against flapping.
- **Cost:** A route stays on the slower link for about 16 s, and for as long as the jitter exceeds a quarter of the increase.
