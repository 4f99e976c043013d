# A viewer behind `moq-relay` froze after a referral to an ended tunnel

- **Found by** a model tester of the clients. Version 0.4 has it too.
- **How it showed:** A Go viewer joined about 0.5 s after the track's last viewer had left its border. It got a few frames, and then neither frames nor an error: 7 of 84 viewers in that window, on busy cores.
- **Cause:** The responder referred the new receiver to the tunnel that was being cancelled. `moq-relay` served its cached groups, so the receiver closed its own tunnel.
  `moq-relay` also reopened the tunnel, and the responder sent its Cancel with the sequence after the requested start group.
  That is normally the newest cached group. In a race it is the subscriber's start group: a trace of a frozen viewer had 62, with groups up to 66 sent. The Cancel was then a duplicate.
  By reading, a referral to group 0 made the reopened tunnel look new, so its first groups were duplicates too.
- **Fix:** The Cancel's sequence has an offset of 2^32, and no referral starts at group 0. The tester's loop froze 0 of 3,096 calls, against 16 of 1,492. A responder of 0.4 keeps the bug.
- **Undone:** For that responder, the receiver replaced a referred tunnel that might have been only a replay, after 2 s of silence. A second model tester showed that this ended the sharing of any track with pauses of over 2 s: 31 copies for 30 viewers, instead of one.
- **Rejected:** Referring nobody to a tunnel after a receiver's Cancel. Other receivers may still share it, and a referral can precede the Cancel or an end without one.
- **Tests:** `TestCancelOfAReopenedTunnelFollowsAllCachedGroups`, `TestSparseTrackKeepsItsSharedTunnel`. `TestReceiverReplacesAReferredTunnelThatOnlyReplaysACache` is expected to fail.
- **Runs:** Viewers rejoined after 505 to 585 ms, with the publisher at `moq-relay`, a delay of 50 ms and cores at about 90%. Before the fix, 16 of 1,492 calls had no frame for 4 s.
  With only the receiver's fix, 0 of 1,527; with only the responder's, 0 of 3,096; with both, 0 of 1,542. In a shorter case, one of 168 viewers still paused for 3 s, because its new tunnel was not answered within 2 s. That was not traced.
- **Cost:** Receivers that join before a tunnel's first record get that twice.
