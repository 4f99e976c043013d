# `Subscribe` discarded the new frames of a name that returned with its ID

- **Found by** an independent model tester of the clients.
- **How it showed:** An `@moq/net` publisher at `moq-relay` started a name again after 6 s. A continuing `subscribe` got no frame of its one long group.
- **Cause:** The publication ID and the group numbers repeated, so the frames counted as repeats.
- **Fix:** The checksums of a group's first 1,024 frames must match too. At the first difference the whole group is passed.
- **Test:** `TestReturningPublicationSkipsOnlyFramesWithTheSameContent`.
- **Cost:** A checksum of each such frame, unless it is known to come from a Go publisher.
