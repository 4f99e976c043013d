# Repeated stalls hid a live standby

- **Found by** two independent model testers.
- **How it showed:** With a stall of 0.55 s every 3 s, a standby stayed hidden for 28 s after the newer origin was killed.
- **Cause:** Each stall restarted the standby timeout, and made the dead publication count as the newest again.
- **Fix:** A stall counts only for a publication whose evidence was fresh when it began. One that is too short to suspend a link counts for one tick. The standby then started after 0.45 s.
- **Test:** `TestRepeatedStallsDoNotHideAStandby`.
