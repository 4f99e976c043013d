# A short cut moved a publisher to version 0.3, which restarted its names

- **Found by** a model tester of [the change that lets a client leave an unusable relay](client-stays-at-an-unusable-relay.md), before any release had it.
- **How it showed:** A Go publisher whose fallback runs version 0.3 left its relay in a cut of 2.2 s. 2 of 10 names restarted after a cut of the peer link, and 5 of 10 after one of the uplink. Version 0.4 stayed, and restarted none.
- **Cause:** The client moved at the first failed check, to any relay. Version 0.3 does not know that two publications are one broadcast.
- **Fix:** A publisher with an established session accepts such a relay only once its checks have failed for 5 s.
- **Test:** `TestPublisherMovesToAPlainRelayOnlyAfterALastingIsolation`.
- **Cost:** After a lasting failure, that move is 5 s later.
