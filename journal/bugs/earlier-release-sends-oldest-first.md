# A slow link from an earlier release had a latency of 7.5 s

- **Found by** an independent model tester of frame delivery.
- **How it showed:** A track of 2 Mbit/s crossed a link of 1.5 Mbit/s from an old relay or publisher. The median latency was 7.4 to 7.7 s, against about 0.35 s with either build alone.
- **Cause:** A regression. The ordered flag requests a delivery report and protects single-frame groups, and earlier releases obey it for every track.
- **Fix:** The relay clears the flag once a group of such a source has a second frame. The median is 0.33 to 0.35 s in nine runs.
- **Test:** `TestEarlierReleaseIsAskedForOrderedDeliveryOnlyOfSingleFrameGroups`.
- **Cost:** One SUBSCRIBE_UPDATE per subscription. A track of single-frame groups stays ordered and keeps that latency. The flag is never set again.
