# A cancelled subscription hid the live publication with its ID

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** An [ended foreign track continued](ended-foreign-track-continues.md). After a short run of the name and another start, the viewer got 468 ended frames and no live one.
- **Cause:** The short run's reception waited behind the ended track. The next start had the same ID and cancelled it, but it still counted as the reception of that ID. Without a live successor, the backlog had no limit.
- **Fix:** A cancelled reception counts only if it is the first. Its discarded frames are a loss if its publisher had left. The viewer then got 246 live frames.
- **Test:** `TestPublicationThatReturnsBehindAnUnfinishedBacklogIsReceived`.
- **Cost:** None measured.
