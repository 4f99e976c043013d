# A publisher with media returned late after a long outage

- **Found by** an independent model tester of the fixes, before any release had it.
- **How it showed:** After outages of 5 to 19 s, about half of the names started 3.1 to 4.7 s after the path returned (de8415a: 0.15 s).
- **Cause:** The relay waits for the ends from during an outage. Media has filled the client's congestion window, so it sends only acknowledgements. quic-go acknowledges none of those, so the client detected its losses only at its next probe timeout.
- **Fix:** The stream gate adds a PING frame to a publisher's packet that follows a loss, before quic-go reads it. The resulting ACK frees the client's window within a round trip. quic-go has no call for this. RFC 9000, section 13.2.1, forbids answering an ACK with an ACK because of loops; here one loss causes at most three.
- **Failed attempt:** At first each gap in the client's acknowledgements caused one too. quic-go skips a packet number at each probe timeout, and any acknowledged packet resets its backoff. After the round trip rose from 2 ms to about 250 ms, a tenth of 250 publishers thus never yielded a sample again, and stayed slow or silent (`TestOnlyALossOfTheClientNeedsAcknowledgementsAndTheirCountIsBounded`).
- **Test:** `TestPublisherThatCannotSendAfterALongOutageReturnsInTime`.
- **Cost:** The names return after 0.2 to 0.4 s. An outage restarts them from 3.8 s on, where de8415a tolerated 4 s.
