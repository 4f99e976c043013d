# An immediate restart at moq-relay silently skips the first group

- **Found by** an independent model tester of frame delivery. It is a regression of [the fix for mixed frames](bug-foreign-restart-mixes-frames.md).
- **How it showed:** A name restarted at `moq-relay` without a pause. Its only viewer got 4 of 20 frames, and no error.
- **Cause:** `moq-relay` can start a subscription at the previous publication's last group. A group names no publication, so the relay skips the first one even if it is new.
- **Attempt:** Requesting all but the first group again raised the count to 18 or 20. The skip stays, because without it the old group arrived under the new ID in 14 of 20 restarts.
- **Not tried:** Comparing the group with the previous publication's last one. The relay has that only if it was subscribed, and discards it if it arrives with the restart.
- **Test:** `TestNewFirstGroupAfterAForeignRestartIsDelivered` is expected to fail.
