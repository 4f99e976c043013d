# `Shutdown` succeeds at an origin that is cut off (open)

- **Found by** a model tester of the clients. Version 0.4 does the same.
- **How it shows:** The origin loses its peer links, and `Shutdown` succeeds 1 s later. If the cut lasts for another 15 s, a viewer of an ordered track loses frames, with an error.
- **Cause:** An origin that holds the whole log acknowledges at once, and a viewer waits for only 15 s.
- **Considered, not built:** to wait for a stalled subscriber although the log is pinned. The origin cannot tell a cut from a crash of the viewer's relay, so [each such crash](shutdown-fails-for-a-crashed-relay.md) would fail `Shutdown`.
- **Test:** `TestOriginThatIsCutOffConfirmsNoLostObject`, an expected failure.
