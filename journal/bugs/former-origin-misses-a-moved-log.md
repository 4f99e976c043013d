# Frames stopped for 13 s when a viewer returned to a former origin, beside 0.3

- **Found by** an independent model tester of recorded histories.
- **How it showed:** With a transit relay of 0.3, a publisher reconnected from a to b, and a drain then moved its viewers to a. A quarter to all of them got no frame for 13 s.
- **Cause:** a still knew the log under its own publication, and asked whether the new one continues it. An adapter can answer that only by subscribing, which it does not do for a live publication.
- **Fix:** If a viewer names that publication, and neither an answer nor a frame arrives for 1 s, the relay asks for its current log instead.
- **Rejected:** Subscribing for every such question would start the `Producer` of any other publisher of the name, and `publish` would read lines for nobody.
- **Test:** `TestFormerOriginFindsAMovedLogBehindAnAdapter`.
- **Cost:** The longest pause of that case is 2.7 s, which includes the reconnections.
