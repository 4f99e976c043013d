# `Subscribe` returned nil after a production had ended during an outage

- **Found by** an independent model tester of the clients.
- **How it showed:** The origin was killed, or the publisher's uplink cut, and the `Producer` returned before the reconnection. `Subscribe` returned nil without 13 to 176 frames, and logged nothing.
- **Cause:** The next subscription called the `Producer` again. A change of production counted as a loss only if the publisher was known to have left.
- **Fix:** A later production of the same publisher after a subscription without a delivery report is a loss. One function now decides on every gap between subscriptions, 2 s after the first frame, and the loss is logged then.
- **Test:** `TestCompletionFailsAfterAnInterruptedProductionOfTheSamePublisher`.
- **Cost:** None measured. The frames stay lost, since their publisher no longer has them.
