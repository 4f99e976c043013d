# One slow link delayed the starts of all origins

- **Found by** a model tester, as a regression of [the held starts](../held-starts.md).
- **How it showed:** With one takeover in a backlog behind a link of 1 Mbit/s, a busy relay started the uncontested names of a fast origin after 5.7 to 7.4 s.
- **Cause:** Each start of the first 3 s waited for all missing claims, also for those of older publications, which cannot end it.
- **Fix:** A start waits only while a higher ID lacks its claim. [The options](../held-starts.md#one-slow-link-holds-all-starts) have their figures.
- **Test:** `TestBacklogOfASlowLinkDelaysNoStartOfAnotherOrigin`.
