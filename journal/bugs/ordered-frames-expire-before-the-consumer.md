# A consumer that paused for 15 s lost received lines of an ordered track

- **Found by** an independent model tester of the frame path.
- **How it showed:** The reader of `subscribe` paused for 25 s in a track of 3 MB, and about 740 of 3,000 lines were lost.
- **Cause:** A cache expired the groups of a live log once their reader had taken nothing for 15 s, or they were 60 s old. That suits live media, but an ordered track skips nothing.
- **Fix:** A group of an ordered log does not expire while a reader has yet to take it. Only the memory limits evict it, and it is then fetched again.
- **Test:** `TestStalledConsumerOfAnOrderedLogLosesNothingAndDelaysNoPublisher`.
- **Cost:** A slow reader of an ordered log holds up to 32 MiB at a relay and 256 MiB in a client, where it held 60 s of frames.
