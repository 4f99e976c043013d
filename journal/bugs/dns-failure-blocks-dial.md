# A lost DNS packet or a DNS outage blocked dials

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** One lost query ended live names for 2.4 s after a peer restarted. With SERVFAIL the link never returned.
- **Cause:** Go's shared resolver joins a repeated lookup to the pending one, which waits 5 s. No dial used the last known addresses.
- **Fix:** Each lookup has its own resolver. A dial uses the last result if the lookup fails or takes over 250 ms. A first version excepted "no such host", which Go also reports for a failed A query beside an empty AAAA answer.
- **Test:** `TestDialOutlastsALostQueryAndAFailedDNSServer`.
- **Cost:** Concurrent dials of one name in one process no longer share a query.
