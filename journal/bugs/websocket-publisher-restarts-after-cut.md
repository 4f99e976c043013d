# A short outage restarts a WebSocket publisher (open)

- **Found by** an independent model tester of the clients.
- **How it showed:** About one in four cuts of 2.3 s ends and restarts the name.
- **Cause:** Probably the backoff of the client's TCP: its first frame after such a cut came up to 6 s after the last, which exceeds the lease.
- **Fix:** None. A relay that hears nothing for a lease must end the name. The acknowledgements of the client's kernel cannot renew it: a client that ended the name at the beginning of the cut sends the same ones until that retransmission, and its end is due after 5 s.
- **Failed attempt:** With `TCP_THIN_LINEAR_TIMEOUTS` and a `TCP_RTO_MAX_MS` of 1 s on the relay's socket, 7 of 16 cuts restarted the name, as many as without.
- **Test:** Expected to fail: `TestPublisherSurvivesAnOutageThatTCPProlongs`. Its client is a scripted model of the real one.
- **Cost:** None.
