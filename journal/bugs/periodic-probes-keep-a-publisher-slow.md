# Periodic probes kept a publisher at a relay of 0.3 slow for good

- **Found by** `slow-standby` 1857, after [a change of the probes](late-start-behind-too-few-probes.md) had moved its packets. It failed with 4 of 1,500 run seeds before and after that change.
- **How it showed:** A relay 0.9 s away never started the newest publication, whose evidence stayed over 3 s old.
- **Cause:** Each probe makes an origin of 0.3 stamp. A slow publisher recovers only if no stamp passes its last answer for a round trip. Probes came every two ticks, always in the part of the tick in which the stamp does pass it.
- **Fix:** In a mesh with a long path, an origin with a slow publisher gets one probe a second once a request has lasted for 3 s. 0 of 1,500 seeds fail.
- **Test:** `TestProbesLetASlowPublisherOfTheReleaseRecover`
- **Cost:** None was measured.
