# A short stall dated a publisher too late

- **Found by** a model that read the code.
- **How it showed:** It was not seen on a real relay. A stall of under 350 ms could use up most of the margin of the 5 s.
- **Cause:** quic-go times an acknowledgement when it reads it, and publishes the sample later.
- **Fix:** The socket counts the packets that it passes on. If a poll finds more of them unprocessed than before, the next sample is dated from the poll before it.
- **Test:** `TestSampleThatWaitedThroughAShortStallIsNotDatedLate`.
