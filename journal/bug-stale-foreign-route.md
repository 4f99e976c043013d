# Open: an external relay's stale route to a foreign publisher counts as live

- **Found by** the models that wrote the external link, as a documented limit.
- **How it showed:** With the default timeouts of `moq-relay`, a publisher that has vanished stays announced for 10 to 30 s.
- **Cause:** No relaymesh relay is on such a route, and moq-lite-04 has no request that a publisher must answer. A vanished publisher and an idle one look the same.
- **Attempts:** None. The documented short timeouts avoid it.
- **Test:** `TestVanishedForeignPublisherEndsWithDefaultTimeouts` in `interop/moqrelay`, which is expected to fail.
