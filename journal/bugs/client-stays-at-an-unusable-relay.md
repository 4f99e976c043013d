# A Go client stayed at a relay that was isolated or did not hear it, or avoided its only relay

- **Found by** two independent model testers, of the clients and of the core.
- **How it showed:** 45 s after its relay had lost its only link, a client with a working fallback was still there. After a cut of the uplink alone, a publisher's name ended for 3 s although its fallback worked.
  A client that `max-client-sessions` had refused once never returned to its only relay while that was isolated.
- **Cause:** The client asked for the relay's state only at the start of a session. Its idle timeout counts any packet, and the relay's pings keep arriving. After a refusal it applied the test for leaving a working session.
- **Fix:** A client with a fallback asks every 5 s. A publisher with a fallback moves if neither that question nor any packet is acknowledged for 1.5 s. A client without a session accepts an isolated relay.
  Publishers leave first, and keep their names there for 13 s more. Other clients leave after a second check. Without that order, 3 of 10 names restarted for the relay's own watchers (`TestClientsThatLeaveAnIsolatedRelaySeeNoRestart`).
- **Rejected:** GOAWAY at an isolation would move all clients at once after a cut of 1.3 s, and make those with one address dial until it ends.
  An unanswered question alone would move all publishers of a relay that is only busy. The round trip alone does not show an acknowledgement if it equals the previous one.
- **Tests:** `TestClientLeavesARelayThatBecomesIsolated`, `TestPublisherWhoseUplinkIsCutMovesWithinItsLease`, `TestRefusedClientReturnsToItsOnlyRelayAlthoughThatIsIsolated`.
- **Cost:** With a fallback, one stream per 5 s, and one ping per second from an idle publisher. A client that only watches notices a cut of its uplink after 5 s, as before.
