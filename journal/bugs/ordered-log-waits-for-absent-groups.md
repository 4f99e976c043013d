# An ordered log behind 0.3 waited for groups that never existed

- **Found by** the media simulation, right after ordered logs had become recognizable behind 0.3.
- **How it showed:** 15 instead of 1 of 10,000 schedules had a silent loss. Their viewers had no frame for up to 15 s.
- **Cause:** A viewer that has waited also requests the groups before an adapter's first. Version 0.3 does not say that there are none, and an ordered viewer takes nothing before them.
- **Fix:** It gives them up after the 4.55 s that applied to its result already. A subscriber that names such a start is not served in sequence.
- **Test:** `TestOrderedLogBehindAnAdapterDoesNotWaitForGroupsThatNeverExisted`.
- **Cost:** Behind 0.3, a viewer that has waited for an ordered log gets its first frame after 4.55 s, unless that log begins at group 0.
