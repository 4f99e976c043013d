# A relay was ready just after a pause

- **How it showed:** A relay that resumed reported `ready` for about 0.1 s before it had caught up.
- **Cause:** A stall does not count against its links, so they looked as they had before it, and only an isolation made it wait for the table again.
- **Fix:** The first reading of the clock after a pause of 2 s does that too. A shorter pause leaves it ready, so that a busy host does not leave its load balancer.
- **Test:** `TestRelayThatResumesHasNoTableUntilItHasCaughtUp`.
- **Cost:** After such a pause, one exchange of table reports and at least a tick in `synchronizing`.
