# `Shutdown` returned `ErrFramesMissing` after rapid republishing

- **Found by** an independent model tester of frame delivery.
- **How it showed:** A subscribed name was published again every 0 to 300 ms. `Shutdown` failed in 4 of 4 runs. Whether frames were lost was not checked.
- **Cause:** The relay resets a subscription that a later publication has answered, and the publisher takes that for an unacknowledged delivery.
- **Fix:** SUBSCRIBE states how many Actives the relay has read. The publisher refuses an outdated one before it calls the Producer, so no frame is written for it.
- **Test:** `TestPublisherRefusesARequestForAReplacedPublication`.
- **Cost:** None measured.
