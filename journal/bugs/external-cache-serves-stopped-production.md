# The next viewer behind `moq-relay` got a stale group and a gap (reduced)

- **Found by** an independent model tester of the clients, with no fault.
- **How it showed:** A viewer subscribed 1.2 to 1.5 s after the previous one had left, and lacked 7 to 17 frames without an error. After a longer pause it got a part of a group of the earlier production.
- **Cause:** `moq-relay` serves its cached last group and resumes there. The origin had released the track 0.5 s after [a marked departure](external-subscription-lifetime.md).
- **Fix:** The marker is removed, so the origin keeps the track for 15 s as `de8415a` does. All ten pauses from 0.3 to 6 s then gave consecutive frames, and two did before.
- **Test:** `TestViewerThatFollowsAnotherBehindAnExternalRelayGetsConsecutiveFrames` in `interop/moqrelay`.
- **Cost:** A producer again stops 16 s after its last viewer behind `moq-relay`.
- **Still open** once the origin has released the track (`TestViewerAfterAStoppedProducerGetsNoCachedGroupOfAnExternalRelay`, expected to fail). The gap should then occur after a pause of about 16 s; that was not measured.
  An origin could request a replay from a publisher that still runs. That was not tried.
