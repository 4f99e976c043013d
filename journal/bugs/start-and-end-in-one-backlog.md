# A name reappeared if its start and its end both waited in a backlog

- **Found by** an independent model tester of 93c0cd5. de8415a has it too.
- **How it showed:** A second session on 1 Mbit/s published the primary's 6,000 names, and both ended them 1.5 s later. About 310 names started again. With 1,000 names on 0.2 Mbit/s, about 830 did.
- **Causes:**
  1. 93c0cd5 took a start that arrived after its gate for a listing, although the client wrote it earlier.
  2. Each gate was checked once. A start that arrived after that check got the session's evidence at once.
  3. A round trip in which the client was blocked had no full packet, and counted as delivery. This is inferred from a trace of a run that narrowly escaped it.
- **Fix:** The exemption is undone. A start whose gate was checked, and is later than the delivered data, begins without evidence until it is listed or delivered. During a backlog a delivery report counts only after the next one.
- **Result:** On 0.2 Mbit/s no name reappears in 16 runs. On 1 Mbit/s, six runs had 0, 0, 0, 6, 7 and 11.
- **Failed attempts:** The undo alone left 0 to 114 names, and 826 on 0.2 Mbit/s. Holding starts only during a detected backlog left 88 there. Without the third part, 5 of 16 runs had 826.
- **The remainder** was [another bug](partial-takeover-reappears.md).
- **Test:** `TestNameWhoseStartAndEndWaitInABacklogDoesNotReappear`, `TestNameWhoseStartAndEndAreLostSeparatelyDoesNotReappear`, `TestOneDeliveryReportDuringABacklogConfirmsNoStart`.
- **Cost:** A reconnection over 1 Mbit/s, 0.2 s after the close, takes 4.3 s instead of 2.3 s with 5,000 names, and 10.4 s with 12,000 (`TestUnlistedQueuedStartIsTimelyDuringALongBacklog`, expected to fail).
- **Why that cost stays:** The relay has the same input whether or not an end follows the start in the backlog. Only the rest of the backlog or a second copy of the name tells them apart, and both need the same uplink.
