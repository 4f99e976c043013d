# An end during a short cut of an external link lost the last groups silently

- **Found by** reading: the manual said that such a loss may go undetected (K39).
- **How it showed:** A plain publisher at the unmodified `moq-relay` 0.17.10 left 0.4 s into a cut of 0.8 s between that relay and the border. The viewer lacked 8 groups, and its result was `unverified`.
- **Cause:** `moq-relay` resets the unacknowledged groups with code 1, so their headers never arrive. The border ignored that code, which also follows each subscription that it cancels itself.
- **Fix:** Such a reset makes the result `unknown` for each plain subscription of the session that ends within 0.5 s of it. Without that limit, any cancelled subscription could fail all idle tracks of the link.
- **Tests:** Four cases of `TestForeignEndIsAnErrorOnlyIfItCutsABacklog`, and `TestGroupsThatAnExternalRelayDiscardsAtAnEndDuringACutAreReported`.
- **A regression of the first fix:** a model tester got `unknown` for 8 to 14 of 18 whole tracks while other viewers unsubscribed. The reset now counts only just after a pause of all the link's groups.
- **Cost:** A whole track gets `unknown` if it ends as another one of its link loses a group in an outage.
- **Still open:** An outage before the border's neighbor leaves no trace. These are the results for 8 lost groups:

| Outage | Result | Reason |
| --- | --- | --- |
| Of the border's link, for 0.8 s, 3 s or for good, or a crash of its neighbor | `unknown` | |
| Of the publisher's link to `moq-relay` | `unverified` | The subscription is reset with code 0 or 54, each of which also follows an orderly close. A plain publisher that vanishes at a relaymesh relay gives `unverified` too. |
| Between two external relays | `unverified` | The border gets an Ended and a reset, and no group stream. |
