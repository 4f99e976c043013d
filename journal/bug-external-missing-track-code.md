# `Subscribe` did not return `ErrTrackNotFound` through `moq-relay` (reduced)

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** The error named code 51 for a viewer at `moq-relay`, and code 0 for a Go publisher there.
- **Cause:** The client compared the codes of the older table only. As a publisher it sends plain codes on raw QUIC, which `moq-relay` takes for 0.
- **Fix:** It decodes the current stream codes before it chooses `ErrTrackNotFound`, `ErrFramesMissing` or `ErrUnauthorized`.
- **Tests:** `TestCurrentStreamCodesOfAnotherImplementationAreTranslated`, and `TestMissingTrackIsReportedAtAnExternalRelay` in `interop/moqrelay`.
- **Cost:** None measured.
- **Still open,** with no attempt: a publisher would have to elicit a reset on every connection to learn its relay's encoding. `TestMissingTrackOfAPublisherAtAnExternalRelayIsReported` is expected to fail.
