# Open: a link verifies only 8,000 broadcasts of an external relay

- **Found by** the models that wrote the external link, as a documented limit.
- **How it showed:** Further broadcasts through that link are missing, which the log reports.
- **Cause:** Each marked route holds a stream for its proof track, and `moq-relay` grants 10,000.
- **Failed attempt:** Without the limit, some of 11,000 names on the ring of `TestStorm` had not started after 33 s. That was so with 20,000 streams too, in both runs whose result was kept, on three shared cores; the cause was not traced.
  With the limit, 7,900 started within 2.6 s. A fix needs one proof track for many names, which is a new protocol; [External relays](external-relays.md) has the options.
- **Test:** `TestEveryBroadcastOfAnExternalRelayIsVerified`, which is expected to fail.
- **Cost:** None.
