# Refusals that a relay dropped displaced accepted names in a move

- **Found by** a model tester, in the fix that announces refused names last.
- **How it showed:** A publisher at a limit of 5,000 had 5,000 refused names, and then replaced its accepted ones. A drain ended about 4,600 of those for good.
- **Cause:** A relay queued 64 refusals and dropped the others, so the client took most refused names for accepted ones, and older too.
- **Fix:** For the Go package a relay queues up to 32 MiB of refusals for a limit, and charges them to the session. At a relay of 0.4 the bug remains.
- **Test:** `TestRefusedNamesDisplaceNoAcceptedOneInAMove`
