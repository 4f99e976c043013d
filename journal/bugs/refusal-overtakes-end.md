# `Subscribe` failed if its request crossed a browser publisher's end

- **Found by** an independent model tester of the clients.
- **How it showed:** With Chromium over WebTransport, a `Subscribe` returned a reset with code 0 at 3 of 40 ends, instead of waiting for the next start.
- **Cause:** The browser's refusal of the ended name overtook its Ended, and the origin passed it on at once as a refusal of the track.
- **Fix:** The origin holds such a reset for 0.5 s, as it does after a first group, and ends the track as a departure if the Ended has arrived. The Go publisher fails a track with code 29293, which is not held.
- **Test:** `TestRefusalThatOvertakesTheEndIsNoFailureOfTheTrack`, with `TestRefusalOfAPublisherThatStaysFailsTheTrack` and `TestPublisherRefusalIsPassedOn` as controls.
- **Cost:** Other publishers' refusals with code 0 take 0.5 s longer, and count as the end of the broadcast if that follows meanwhile.
- **Still open** if the Ended is over 0.5 s later. `TestRefusalThatOvertakesTheEndByASecondIsNoFailureOfTheTrack` is expected to fail.
