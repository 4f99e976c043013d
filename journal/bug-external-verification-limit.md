# Open: a link verifies only 8,000 broadcasts of an external relay

- **Found by** the models that wrote the external link, as a documented limit.
- **How it showed:** Further broadcasts through that link are missing, which the log reports.
- **Cause:** Each marked route holds a stream for its proof track, and `moq-relay` grants 10,000.
- **Attempts:** None. A fix needs one proof track for many names, which is a new protocol; [External relays](external-relays.md) has the options.
- **Test:** `TestEveryBroadcastOfAnExternalRelayIsVerified`, which is expected to fail.
- **Cost:** None.
