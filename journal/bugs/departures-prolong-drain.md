# Viewers that left prolonged a default drain beyond its leases

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With a viewer leaving every 0.5 s, the drain took 4.6 s, and a connected publisher's name was absent for up to 1.2 s.
  Over links of 120 ms, publishers that finished from 4.3 s on exited with 0, and their viewers silently lacked 2 to 20 lines.
- **Cause:** Each decrease of the peers' subscriptions restarted the timeout of `waitForSubscriptionsToMove`, although the local leases had not been renewed since 150 ms.
- **Fix:** In such a drain with publications, that wait takes at most 0.75 s. The cases now drain in 2.7 and 3.0 s, without a gap. In one of four later runs, an input that ended just after the restart lost a few lines, which its viewer logged; that also occurs without the fix.
- **Test:** `TestViewersThatLeaveDuringADrainCauseNoGapForAPublisherThatStays`.
- **Cost:** While a publisher is connected, subscriptions that are still moving 0.75 s after the withdrawal fail over at the exit, as after a crash. They had up to about 2 s more.
  With links of 70 to 150 ms and 1 to 2% loss, 905 to 4,425 subscriptions remained at the exit in seven runs. The worst frame latency was 0.3 to 1.1 s higher in five of them, and lower in two. A longer `drain-timeout` keeps the previous behavior.
- **Still open:** [long paths](default-drain-stops-renewals.md), and [an input that ends just before the exit](input-ends-before-drain-exit.md).
