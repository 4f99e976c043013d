# A drain froze a viewer while its group was sent again

- **Found by** an independent model tester of the clients.
- **How it showed:** With groups of 10 s and a link of twice the track's rate, a drain paused frames for 4.7 s.
- **Cause:** The new subscription began at the group's first byte, and the working one was released after 0.5 s.
- **Fix:** Relays and the Go package resume a group at its last frame, which shortened the pause to 51 ms. Relays keep the previous upstream for as long as the new one gains on it.
- **Test:** `TestMoveToAnotherRelayDoesNotRepeatTheCurrentGroup`, `TestRerouteToAnotherPeerDoesNotRepeatTheCurrentGroup`, `TestPreviousPeerDeliversWhileTheNewOneRepeatsALongGroup`.
- **Cost:** A reused group number is detected from one frame, not from the whole group.
- **Limits:** A relay of an earlier release or of another implementation still repeats the group. If it needs longer for that than the draining relay stays, frames pause for the rest.
