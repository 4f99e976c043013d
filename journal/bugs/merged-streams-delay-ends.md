# The merge of three event streams delayed two kinds of end

- **Found by** a model tester of that change.
- **How it showed:** 70 to 96 of 600 names ended and started again at a webhook after both of their publishers had left, although no relay did that. In a fleet of two, ends took up to 8.1 s when one relay fell silent.
- **Cause:** The end of a takeover waited for all streams or for the successor's start, whose evidence then preceded it. The ends of a relay without the table were ignored, even those of its own publishers.
- **Fix:** The first report of a takeover ends the name, and an end at its origin always counts.
- **Test:** `TestSeveralStreamsOutputEachChangeOnce`, `TestEndAtAnOriginWhoseOnlyPeerHasFallenSilentIsTimely`.
- **Cost:** A move that is a restart at one of the three relays is one at the webhook too.
