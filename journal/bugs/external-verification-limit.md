# A link verified only 8,000 broadcasts of an external relay

- **Found by** the models that wrote the external link, as a documented limit.
- **How it showed:** Further broadcasts through that link are missing, which the log reports.
- **Cause:** Each marked route holds a stream for its proof track, and `moq-relay` grants 10,000.
- **Failed attempt:** Without the limit, some of 11,000 names on the ring of `TestStorm` had not started after 33 s. That was so with 20,000 streams too, in both runs whose result was kept, on three shared cores; the cause was not traced.
- **Its cause:** The proof subscriptions saturated `moq-relay` until they timed out, and their repetitions kept it so. A limit of 4,000 still did that with 40,000 names.
- **Fix:** The names beyond 1,000 share one table track per responder, and one query for all names. [External relays](../../docs/borders.md) has the format.
- **Result,** on three cores for all processes: 40,000 names on the ring started within 2.0 s, and outlasted a killed `moq-relay`. 12,000 foreign ones started within 1.2 s, but 40,000 took 4.6 s.
- **Tests:** `TestEveryBroadcastOfAnExternalRelayIsVerified`, and `TestStorm` with `-broadcasts 12000`.
- **Regression:** An independent model tester saw the names beyond 1,000 start after 3.2 to 3.4 s on long links.
- **Failed attempt:** A table query for each new foreign name reduced that to 2.9 s. Another such tester showed that five new names a second then filled a link of 4 Mbit/s and ended 203 live names, so it was undone.
- **Cost:** The responder visits all its names for each frame. With 40,000, each of the two relays used 0.3 cores.
- **Still open** if the responder is an earlier release, which refuses the table track and cannot change. `TestEveryBroadcastOfAnEarlierReleaseBehindAnExternalRelayIsVerified` is expected to fail.
- **Slow and long links** have [their own entry](bulk-verification-on-slow-links.md).
