# Last frames cannot be resumed through moq-relay

- **Found by** an independent model tester of frame delivery.
- **How it showed:** A transit relay crashed four times while the only other path passed `moq-relay`. 37 of 308 publications were truncated, and no `Subscribe` call failed, because each name started again.
- **Cause:** `moq-relay` refuses a subscription to an ended name. The viewer gets an unconfirmed end, which is only a warning if a publication follows within 15 s.
- **Fix:** None, and none was tried. `request_broadcast` in `model/origin.rs` of `moq-net` 0.3.18 fails with `Unroutable` before it looks at any cache, so the request needs a name that is still announced.
  A delayed Ended would keep the name stale for that relay's subscribers, and a name for each relay would be announced to them.
- **Test:** `TestLastFramesAreResumedThroughAnExternalRelay` is expected to fail.
