# A relay withheld a stamp from a detour, and a second cut ended the name

- **Found by** `TestRecordedSchedulesPass/second-cut-70011883`, after an unrelated change had moved its packets. It failed with 5 of 600 run seeds before that change too.
- **How it showed:** A ring broke, and 1.5 s later the link of a leaf was cut for 2.2 s. The leaf ended the name 30 ms before evidence returned.
- **Cause:** Its parent had got a stamp from the detour 0.5 s before the cut. That had taken more links than the route and was only 0.2 s newer, so it was not forwarded, although the leaf's evidence was 1.85 s old.
- **Fix:** Once the route's stamp is 1.75 s old, any gain of over 50 ms is forwarded. 0 of 2,000 seeds fail.
- **Test:** `TestSmallGainFromADetourOutlastsASecondCut`
- **Cost:** A few more stamps behind a broken tree, and none under overload.
