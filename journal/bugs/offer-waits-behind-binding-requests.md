# `Shutdown` failed above the announce rate although nothing was lost

- **Found by** a model tester, with 1,000 starts a second at `max-session-announce-rate 200`.
- **How it showed:** `Shutdown` returned `ErrDeliveryUnknown` after 25 s, and the viewer had every frame.
- **Cause:** The client requests a binding at each start. The relay holds 256 requests whose announcements it has not read, and all further media messages wait behind them. The offer of the ended log thus waited for the whole backlog of starts.
- **Fix:** A start that is over 1,024 ahead of those that the relay has confirmed makes no such request while 128 have no answer. Its name is then bound at its first subscription, like those of a large table.
- **Failed attempt:** A plain limit of 1,024 unanswered requests passed a burst of 3 s, but not the tester's 8 s: each answer admitted a request from the far end of the backlog.
- **Test:** `TestShutdownSucceedsAboveTheAnnounceRate`.
- **Still open:** Media messages can wait for about 1,000 starts, which exceeds the 15 s of `Shutdown` at a limit below about 70 a second.
