# Mandatory rules of MoQT and moq-lite-05

**Found by** a model tester who compared the relay with the drafts: the tables of `reports`. The tests are in internal/relay/moqt_rules_test.go and lite06_test.go.

| Showed as | Fix |
| --- | --- |
| End of Track was dropped | It is a group's marker with the reason "completed". The marker has no free bit, and 0.4 passes this one as an End of Group, which is true too. |
| Expired objects were served | Each cache evicts them when a reader requests them, and fetches them again. A check at the viewer would not do: each loop and relay has a cache with its own arrival times. |
| A mandatory property got NOT_SUPPORTED, or was missed within Immutable Properties | The mesh carries code 17. One search serves all properties. |
| A publisher's delivery timeouts were ignored | Those of the track limit a viewer's maximum latency. Those of one subgroup are still ignored. |
| A repeated request ID, a second GOAWAY or one with a URI, a misplaced parameter, and PATH or AUTHORITY over WebTransport left the session open | `ietf.SessionRules` checks each message. |
| So did a second SETUP of moq-lite | A session that does not publish read no unidirectional stream. Over QUIC it now does, without a waiting goroutine. Over WebSocket only a publisher's is noticed. |
| An update to an earlier start got no answer | SUBSCRIBE_DROP reports those groups. |

A cache duration limits a viewer's latency to no less than 0.5 s. A model tester saw a duration of 0 make a Go viewer skip live frames on a busy host.

The newest group does not expire until its end is stated. A reader passes a group without a gap, so a new viewer would lose all further objects of a group that cannot be fetched again.

`TestMoQTSurvivesRandomClients` and `TestMoQTLimitsAreReleased` sent misplaced parameters and repeated request IDs. They now send only allowed ones, and assert the same.
