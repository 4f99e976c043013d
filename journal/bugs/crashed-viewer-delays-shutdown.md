# A crashed viewer delays the `Shutdown` of a large track by 5 s (open)

- **Found by** a model tester of the clients. Version 0.4 returned at once.
- **How it shows:** One viewer of a 21 Mbit/s track is killed. `Shutdown` takes 5 s, so with a deadline of 3 s it returns `ErrDeliveryUnknown`.
- **Cause:** The origin has evicted a part of the log, and keeps the publisher for 5 s in case that viewer resumes.
- **Considered, not built:** a shorter wait, which would confirm frames that a resuming viewer then loses. [Restoring the log](shutdown-fails-for-a-crashed-relay.md) has the same flaw.
- **Test:** `TestCrashedViewerOfATrimmedLogDelaysNoPublisher`, an expected failure.
