# One query of a viewer restarted a plain publisher's broadcast

- **Found by** a model tester of the limits.
- **How it showed:** At another relay than the origin, a query that locates a log stated a resume group of 1,000,000. The name ended and started once, for all subscribers.
- **Cause:** A resume group far above a plain publisher's groups shows that it has started again. A client's relay checked that statement only in a query for the current log, but the origin acted on it in a query of any kind.
- **Fix:** One function decides whether a query follows a move, and includes its kind.
- **Test:** `TestViewerCannotRestartABroadcast`.
- **Cost:** None. An origin of version 0.4 still acts on such a query.
