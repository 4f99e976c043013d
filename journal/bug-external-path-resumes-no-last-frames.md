# Last frames cannot be resumed through moq-relay

- **Found by** an independent model tester of frame delivery.
- **How it showed:** A transit relay crashed four times while the only other path passed `moq-relay`. 37 of 308 publications were truncated, and no `Subscribe` call failed, because each name started again.
- **Cause:** `moq-relay` refuses a subscription to an ended name. The viewer gets an unconfirmed end, which is only a warning if a publication follows within 15 s.
- **Fix:** None, and none was tried. The request would need a name that is still announced, which is a change of the protocol.
- **Test:** `TestLastFramesAreResumedThroughAnExternalRelay` is expected to fail.
