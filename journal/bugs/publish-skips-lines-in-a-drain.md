# A drain of the publisher's relay lost lines

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** 2 or 3 of 30 transfers lacked up to 24 lines, and `publish` exited with 0.
- **Cause:** A move is a restart, after which subscribers continue at the newest group. They lost the tail of a group that ended between their two subscriptions.
- **Fix:** `publish` starts no group from GOAWAY until the old session is retired.
- **Test:** `TestPublishSkipsNoLineDuringAMove`.
- **Cost:** The restart repeats the lines of a longer group.
- **Limits:** Other producers choose their own groups, so their viewers can still skip the tail of one at a restart.
