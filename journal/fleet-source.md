# One source of settings, and takedowns

## Problem

No setting blocked a name. `deny-client` also ended the credential's other broadcast, and both returned through another relay after 0.28 s. A real takedown was 600 edits and reloads, and a JWKS URL gave `no such file`.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a block spread? | Each relay polls the operator's file or URL. | Flooding it over the links: relays would be a store, and 7e914c8 would not pass it on. |
| Who applies it? | The origin ends and refuses the name, and every relay hides it and stops its frames. | Only the origin, which may run 7e914c8, be external or have a stale source. Refusing the claims: an unblock would need them repeated. |
| Open subscriptions | The driver tests a flow's name once per list, at its next turn. | A list of each session's flows, or a reset in each protocol |
| A source that fails at the start | No clients and no peers | A cached copy on disk, which is state and can be stale |
| An empty or foreign response | `version = 1` is required, and an unknown key is an error. | Ignoring unknown keys: `blocks` would silently block nothing. |
| A repeated member in JSON | An error, from the module behind `encoding/json/v2`, which also matches names by case | `encoding/json`, which takes the last one and so lifted a block; a scan of the tokens by hand |
| Files | The same poll as for URLs | inotify, which needs special cases for renames and for the symbolic links of a ConfigMap |
| A change of the source | It is merged with the credentials in memory. | A whole reload, in which a half-renewed certificate would fail the takedown |
| JWKS | The same poller and the existing key parser, with a poll after an unknown key | A JWKS library, which would be a second parser without `scope` or the reasons for skipped keys |

Every relay tests every start against the list. A bit filter on the length and 24 bytes of each prefix precedes the map: 8 ns per name with one entry, and 49 ns with 1,000 entries of many lengths (`BenchmarkMatchesName`, on a busy host).
Without entries it is a nil test.

Two consequences were not obvious. A new relay waits until every name of its peers is announced, so a blocked name had to count as complete. And the 2 s in which a relay expects its first links had to run from the load of the source.

If only the origin has a block, a plain subscription at another relay gets no more frames and sees the end, but its stream stays open for 15 s.
