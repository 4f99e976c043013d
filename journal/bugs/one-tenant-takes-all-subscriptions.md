# One tenant can take all capacity for new subscriptions (open)

- **Found by** reading, during [the fix for reroutes](reroute-to-a-full-relay.md).
- **How it shows:** One credential subscribes to tracks until the relay refuses. The first subscription of another credential is then refused with code 7.
- **Cause:** Admission compares only the sum of all tenants with `max-cache-mib`. `max-credential-subscriptions` does not follow that limit. No fix was tried.
- **Test:** `TestOneTenantsSubscriptionsLeaveCapacityForAnothers`, an expected failure.
