# Another reader hid a takeover from `Shutdown`

- **Found by** the soak's checker, which a model tester wrote: 3 of 677 calls, and 49 of 1,401 with many takeovers. It is the open rest of [an earlier bug](shutdown-misjudges-a-takeover.md).
- **How it showed:** `Shutdown` returned nil, although a viewer had followed a takeover and lacked the last frames. With the same check, 297 of 5,600 simulated schedules failed.
- **Cause:** The writer learned of a takeover from the CANCEL of a relay's last viewer. Any other viewer or a failed route suppressed that message, a fault lost it, the end of the log overtook it, and any new reader erased it.
- **Fix:** The viewer's query for the head is the notice, and only that viewer revokes it: [the design](../takeover-notices.md).
- **Tests:** internal/media/takeover_notice_test.go, and `checkConfirmations` in each media schedule.
- **Cost:** Up to 272 queries per relay and takeover no longer merge, and each return takes one more. `Shutdown` fails needlessly if it ends within a round trip of a viewer's return.
