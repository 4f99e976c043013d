# Unknown logs, offers and small state were charged to nobody

- **Found by** a model tester, as a lead of `finds/limits`. All but the unknown logs were found by reading.
- **How it showed:** 3,500 requests a second for unknown log IDs used a whole core, and another viewer of the track got a third of its frames.
- **Cause:** A cancelled request released its quota at once, but its search lasted for 3 s at each relay, and each query was compared with all others of the track. Likewise, a publisher could offer any number of logs of one track with 64 KiB of ranges each,
  a MoQT PUBLISH met no memory limit, and open incoming groups and their DEFLATE windows counted nowhere.
- **Fix:** A credential may name 64 unknown logs per track and event loop within 5 s. Queries and probes have indexes, and reviews pause in proportion to the queries. Ranges and properties count against `max-cache-mib`, which offers and PUBLISH obey. Open groups and windows are held bytes of their session.
- **Result:** The same load takes 4 to 5% of a core, against 84 to 100% before.
- **Tests:** `TestCredentialNamesALimitedNumberOfUnknownLogsPerTrack`, `TestOffersOfOnePublisherStayWithinTheLimits`, `TestMoQTPublishIsRefusedWithoutMemoryForItsTrack`, `TestCompressedFramesAreInflatedWithTheWindowOfTheirGroup`.
