# A client that reconnected was refused because of its own dead session

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** After an outage of 3.2 s, two publishers with 1,600 of 2,000 allowed names both exited, and so did 6 of 8 viewers with a limit of 10 subscriptions.
- **Cause:** The Go package gives up a session after 3 s. The relay counts it until the idle timeout of 5 to 30 s, and a refusal is final.
- **Fix:** Before a session's first refusal for a limit of its credential, the relay pings the credential's earlier sessions that count towards it, and closes those that stay silent for 3 s.
  The first version ignored the resource. An independent model tester showed that one viewer too many then closed publishers with a cut of 3.1 s.
- **Test:** `TestDeadSessionTakesNoShareOfItsCredentialFromTheNext`, `TestLimitClosesNoSilentSessionThatDoesNotCountTowardsIt`.
- **Cost:** That refusal takes a round trip longer. Beside a dead session the request waits for up to 3 s, and so do a publisher's later announcements. At the limit, a client with a longer outage loses its session early.
- **Limits:** One session causes at most 64 pings, so a dead one can be missed among more than that on one host, or after a change of address.
