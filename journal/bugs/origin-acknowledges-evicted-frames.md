# `Shutdown` and `publish` succeeded although the origin had evicted frames that a viewer needed

- **Found by** an independent model tester of the frame path.
- **How it showed:** 60 MB piped into `publish`, with a peer link of 100 Mbit/s: exit status 0, and 25,000 to 29,000 of 60,000 lines never arrived. At a relay with a full cache, 14 to 18 of 24 tracks lost frames.
- **Cause:** The origin asked only the readers of the publisher's event loop what they lacked. Another loop takes every record at once, evicts, and requests it again later.
  A relay downstream does the same, so one loop lost frames too. The origin could also evict a log after its acknowledgement, and acknowledged after 5 s for a slow client that still lacked evicted frames.
  A publisher counted a request in vain as a loss only if no reader had ever taken that frame.
- **Fix:** [An origin keeps an acknowledged log, or keeps the publisher](../acknowledgement.md). A request in vain for a frame of an ordered log fails its publisher, unless it states a maximum latency.
  Without that exception, any plain viewer that named an expired start group failed `publish` (`TestRequestForAnExpiredStartDoesNotFailThePublisher`). It still does behind a relay of 0.4 or 0.3, which states none.
- **Tests:** `TestPublisherStaysWhileAViewerFetchesWhatTheOriginHasEvicted`, `TestOriginKeepsAnAcknowledgedLogWhileItIsBeingRead` and the others of `internal/media/offer_test.go`, with one loop and with two.
- **Cost:** If the origin cannot keep the log, `Shutdown` waits for the slowest viewer that skips nothing, and for up to 5 s for the others. A stalled viewer of the first kind gives `ErrDeliveryUnknown` after 15 s.
