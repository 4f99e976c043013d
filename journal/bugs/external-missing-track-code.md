# `Subscribe` did not return `ErrTrackNotFound` through `moq-relay`

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** The error named code 51 for a viewer at `moq-relay`, and code 0 for a Go publisher there.
- **Cause:** The client compared the codes of the older table only. As a publisher it sends plain codes on raw QUIC, which `moq-relay` takes for 0.
- **Fix:** It decodes the current stream codes before it chooses `ErrTrackNotFound`, `ErrFramesMissing` or `ErrUnauthorized`.
  As a publisher it already recognizes another implementation by its SUBSCRIBE, and now refuses it a missing track with code 51 in WebTransport's range. Every release of relaymesh still gets 13.
- **Tests:** `TestCurrentStreamCodesOfAnotherImplementationAreTranslated` and `TestMissingTrackIsRefusedWithTheCodeOfItsRelay`. In `interop/moqrelay`, `TestMissingTrackIsReportedAtAnExternalRelay` and `TestMissingTrackOfAPublisherAtAnExternalRelayIsReported`.
- **Cost:** None measured.
