# Sparse MoQT object IDs made a relay close other sessions

- **Found by** a model tester: `finds/protocols`, `sparse-object-ids`.
- **How it showed:** With `max-memory-mib` 512, 15 MiB of empty objects with even IDs closed 20 of 20 viewers of another credential.
- **Cause:** Each track keeps the received IDs of up to 2,304 groups, in up to 32 KiB each, and nothing counted them. The same held for the records that wait for the start of a log (4 MiB per track) and those that a FETCH collects (64 MiB per session). Counting them did not suffice: a trimmed log also kept the arrays of its evicted entries, up to 4 MiB per idle track, and the viewers were closed after 69 MiB.
- **Fix:** All three count as held bytes of their session. At that limit a publisher first forgets its closed groups, and is closed only if that frees less than half. A log reallocates its arrays when it has lost half of its entries.
- **Tests:** internal/relay/moqt_memory_test.go, `TestTrimmedCacheReleasesTheArraysOfItsEvictedEntries`.
- **Cost:** At the limit, a late object of any but a track's last closed group is a reported loss.
