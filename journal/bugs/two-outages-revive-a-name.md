# An ended name reappeared after two outages of its publisher

- **Found by** an independent model tester of the core.
- **How it showed:** With 0.5 s of service between two cuts, 6 or 7 of 10 ended names started again. After two cuts of 2 s the live names restarted too.
- **Cause:** A hold discarded the answers between two short cuts. After a long cut, the second replaced the estimate of the client's next retransmission with a shorter one.
- **Fix:** Short cuts have no hold any more, and the client repeats its end within a round trip (publisher-with-media-returns-late.md). The estimate counts from the first outage until the client is known to send.
- **Test:** `TestAnswersBetweenTwoShortOutagesRenewTheLease`, `TestNameThatEndsInTheFirstOfTwoOutagesDoesNotReturn`.
