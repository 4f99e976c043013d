# Media took all streams of a link to moq-relay, whose names then restarted in a loop

- **Found by** an independent model tester of the connectors, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** With 10,400 subscribed tracks, all names ended and started 6 or 7 times in 40 s.
- **Cause:** Each confirmation needs a new stream, and subscriptions could take all 10,000.
- **Fix:** Subscriptions get the streams that verification leaves of the limit in the handshake, less the eighth that `moq-noq-proto` 1.3.5 can withhold. The newest ones end if verification needs more.
- **Test:** `TestMediaLeavesStreamsOfAnExternalLinkForVerification`.
- **Cost:** That workload gets about 8,190 tracks.
