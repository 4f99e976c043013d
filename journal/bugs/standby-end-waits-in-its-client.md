# A standby started while its end waited in a congested client

- **Found by** independent model testers of the clients.
- **How it showed:** `@moq/net` sent 1.4 Mbit/s over 250 kbit/s and ended 20 standbys, and their primary left. All 20 started, on WebSocket and on Chromium's WebTransport.
- **Causes:**
  1. A client that had not answered a listing for 1 s was taken for one that serves none, also after a long outage.
  2. A WebSocket pong counted as delivery, although it can pass the queue of the page's script.
  3. A listing confirmed names whose gates were later than its request, and counted however late it arrived.
- **Fix:** No timeout confirms a name. It must be listed on a request from after its gate, within 3 s, or the data must be delivered. For a client that serves no listing, six round trips without a queue count as delivery under continuous loss. A pong that has waited behind data shows none.
- **Failed attempt:** Waiting for a pong from after the gate did not lower the count, probably because of the second cause.
- **Result:** None of the 20 starts, in Node or Chromium. With 8% loss at a round trip of 700 ms, none of 480 ended standbys started, instead of 6.
- **Test:** `TestStandbyWhoseEndWaitsInItsClientDoesNotStart` and the three tests after it, `TestPongThatWaitedBehindFramesShowsNoDelivery`, `TestContinuousLossOnlyDelaysTheDeliveryOfAClientWithoutAQueue`.
- **Cost:** A live standby does not start while its uplink's queue exceeds 3 s, nor during any congestion if its client serves no listing (`TestStandbyOfACongestedClientThatServesNoListingStartsInTime`, expected to fail). The relay then has the same input as for one that has ended.
  With 8% loss at 700 ms, 4 of 240 starts took over 3 s instead of 2. Without listings 28 did, up to 7.2 s, and 7 at 400 ms, instead of none.
  A congested Chromium publisher with 110 subscribed tracks has no stream left for a listing. An independent model tester saw its standby not start in 25 s, instead of 2 s. No fix was tried.
