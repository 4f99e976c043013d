# Names reappeared while their ends were queued inside the client

- **Found by** an independent model tester of the listing fixes. No release has these two regressions.
- **How it showed:** Clients ended their names 2 s into an outage of 6 s, during which their writes blocked. The names started again with the same ID, up to 6 s after their departure.

  | Client | Reappearances |
  | --- | --- |
  | It serves one announce request, and writes one end per 25 ms. | 335 and 340 of 900 |
  | One loop writes to all announce streams, at 4 ms per end, so its listing has names whose ends are queued. | 1,314 to 1,468 of 2,500 |

- **Cause:** The fixes for late starts [without](ends-delay-a-client-without-listings.md) and [with a listing](current-ends-count-as-a-backlog.md) took ends for current if the transport had no backlog. A queue inside the client gives the relay the same input.
- **Fix:** Both are undone. Neither case has a reappearance then.
- **Limit:** The second client's names [still reappear](late-ends-follow-a-confirmation.md) if it writes under 16 ends per 250 ms.
- **Tests:** `TestUnlistedNamesWhoseEndsAreQueuedInTheClientDoNotReappear`, `TestListedNamesWhoseEndsAreQueuedInTheClientDoNotReappear`.
- **Cost:** Both late starts are open again, and the second affects the unmodified `@moq/net`.
