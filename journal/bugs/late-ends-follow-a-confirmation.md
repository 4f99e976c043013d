# Names reappear after an outage if their ends arrive after the confirmation (open)

- **Found by** an independent model tester of the listing fixes; case 3 by the developer who undid two of them. All three predate those fixes.
- **How it shows:** After an outage of 6 s, ended names start again with the same ID.

  | Case | Client | Result | Controls without a reappearance |
  | --- | --- | --- | --- |
  | 1 | It serves one announce request, on 32 kbit/s with 10% loss, and ends 120 names during the outage. | 6 of 2,040 publishers, with and without datagrams. The tester saw starts 15 s after the departure. | No rate limit (900 publishers). No loss and no outage had only 60 publishers each, which is too few. |
  | 2 | It serves listings, on 32 to 80 kbit/s, and ends its names within 1.5 s after the outage. | 5 or 6 of 30 publishers with random uplinks, up to 7.8 s after the departure. | No outage, no rate limit, or ends during the outage (30 publishers each). |
  | 3 | It lists names whose ends are in its own queue, and writes one end per 25 ms. | 469 and 490 of 900 names. | No outage, or 4 ms per end. |

- **Causes:** 1 and 2 are from traces of the relay, and 3 from the code and its test.
  1. `Pinger.updateDeliveredTime` takes an answer that follows a full packet by 35 ms, without further data, for a delivery. In four of four traces it did so while ends were outstanding, and `reviewConfirmation` confirms on one report if no end has arrived for 1 s.
  2. The listing is from before the ends. After 1 s it confirms names without a delivery report, and they get the session's latest evidence. `outpacesAnnouncements` also confirms the names that it has not reached, since no end has arrived.
  3. `reviewEndBacklog` takes under 16 ends per review for no backlog.
- **Not attempted:** Waiting for a delivery, or for the last end, would keep live names missing on any congested uplink, or [beside any steady ends](ends-delay-a-client-without-listings.md). In case 1, a client whose last packet happens to be full has the same input, so a longer wait only makes it rarer.
- **Also seen:** Without an outage, ends took up to 8.2 s on lossy uplinks of 32 kbit/s that datagrams saturated. Its cause was not traced, and it has no test.
- **Tests:** `TestUnlistedNamesDoNotReappearAfterAFalseDeliveryReport`, `TestNamesThatEndBehindASlowListingDoNotReappear` and `TestListedNamesWhoseEndsAreWrittenSlowlyDoNotReappear` are expected failures.
