# A publisher with media returns late after a long outage (open)

- **Found by** an independent model tester of the fixes.
- **How it showed:** After outages of 5 to 19 s, about half of the names started 3.1 to 4.7 s after the path returned (de8415a: 0.15 s).
- **Cause:** The relay now waits for the ends from during an outage. Media has filled the client's congestion window, so it sends only acknowledgements until its next retransmission.
- **Fix:** None. An end would wait for the same retransmission, so an earlier start could be a reappearance. The Go package is not affected, because it reconnects.
- **Test:** `TestPublisherThatCannotSendAfterALongOutageReturnsInTime` is an expected failure.
- **Cost:** This is a cost of the fix in bug-ping-revives-ended-names.md.
