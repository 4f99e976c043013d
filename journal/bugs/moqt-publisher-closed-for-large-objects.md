# A MoQT publisher with many large objects is closed (open)

- **Found by** reading, during [the fix for other publishers](fast-publisher-restarts-in-a-loop.md).
- **How it shows:** Four tracks have each sent half of an object of 32 MiB to a relay with a small `max-cache-mib`. The relay closes the session, which ends all its names.
- **Cause:** A MoQT data stream has no `InputTransfer`, so the relay cannot shed it alone. No fix was tried.
- **Test:** `TestMoQTPublisherKeepsItsSessionWithLargeIncompleteObjects`, an expected failure.
