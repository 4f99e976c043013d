# Design review

A model that wrote none of the code compared it with the project's style guide. It read `forward`, `external`'s link,
responder and verifier, the client transports, the client side of `relay`, `client`, `cmd`, `config`, and most of `auth`,
`identity`, `wire/v1` and the lab's formats. The rest was covered only by tools: a search for repeated lines, `deadcode`,
and scripts that list function names, function lengths and options that nothing sets.

## Changed

| Finding | Change |
| --- | --- |
| Only tests used the FETCH, PROBE and GOAWAY codecs, the SUBSCRIBE_DROP encoder, `WriteHistory` and `GetCachedBytes` | Removed. The strict decoder uses none of them. |
| Three test suites each had their own code to start a process, read its log and find a relay's addresses | `testsupport.Process` |
| A client had one announce stream and one publisher per granted prefix | One of each, which reporting a name outside the grant needed anyway |
| `forwarder.go`, `track.go` and `upstream.go` had two or three jobs each; `external/link.go` also read announcements | Split into `route.go`, `broadcast.go`, `teardown.go`, `errors.go`, `frame_scanner.go` and `external/hints.go` |
| `external` and `qmux` repeated a stream reset and the conversion of an error code | One function each |
| About 40 private functions in `forward`, `external`, `qmux`, `wire/v1`, `routing`, `node` and `relay` were a verb alone | Renamed with a noun |
| Four packages each had a sleep that a context interrupts | `wait.Sleep` |
| Nothing evaluated the alert rules | `deploy/alerts_test.yml`, run by CI. All nine rules were right. |

The search for repeated lines gave 95 pairs. The first 60 were import blocks, declarations of the same shape, and test setups.

## Left

| Finding | Why |
| --- | --- |
| Exported functions that are a verb alone (`Dial`, `Publish`, `Watch`, `Listen`, `scenario.Load`) | The package or receiver is the noun, and some are public. |
| A stream reset exists in `forward` and `relay` | One takes a stream of either direction. Each is under ten lines. |
| `relay.Options.PeerSocket` is set only by tests | It is how they cut a link between relays in one process. |
| `history.ApplyOnSchedule` is used only by the simulation and tests | Three packages share it. |
| `/metrics` has no help texts, and `promtool check metrics` objects to 11 suffixes | The manual has the meanings. No name of a `relaymesh_` metric breaks those rules. |
| Tests with real processes or sockets sleep in `interop/moqrelay` and `clientlisten` | Mostly to show that nothing happens in that time |
| The operator and client manuals were not cut | They had no history or repetition to remove. |
