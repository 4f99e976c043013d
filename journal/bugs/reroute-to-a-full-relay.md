# A reroute to a full relay ended established subscriptions

- **Found by** a model tester: `finds/limits`, `reroute-to-full-origin`.
- **How it showed:** Another tenant had filled the origin's `max-cache-mib`. After a transit relay was killed, 20 of 20 subscriptions got no further frame, and `ErrOverloaded` after 16 s.
- **Cause:** One threshold applied to new and to resumed subscriptions, at the origin and at any transit relay. A relay also retried a reset subscription only while its cache had a record of the log.
- **Fix:** A new subscription begins with a query that names no log, and only that is refused at three quarters. A client's resumption may use seven eighths, and a peer's the whole. A relay retries any log of which it has had a record.
- **Test:** `TestEstablishedSubscriptionIsReroutedThroughAFullRelay`.
- **Cost:** While rerouted subscriptions use the last eighth, media can exceed `max-cache-mib` by the eighth that frames keep. A transit relay without room for the rerouted tracks still refuses them.
