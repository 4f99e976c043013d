# Open: `Shutdown` returns `ErrFramesMissing` after rapid republishing

- **Found by** an independent model tester of frame delivery.
- **How it showed:** A subscribed name was published again every 0 to 300 ms. `Shutdown` failed in 4 of 4 runs. Whether frames were lost was not checked.
- **Cause:** The relay resets a subscription that a later publication has answered, and the publisher takes that for an unacknowledged delivery.
- **Fix:** None tried. The reset has the same code as one after a real loss, so ignoring it could report a false success.
- **Test:** `TestRefusalOfAnAnswerForAReplacedPublicationIsNoDeliveryFailure`, an expected failure.
