# `Shutdown` succeeded although the only viewer had returned too late

- **Found by** a model tester of recorded histories, in 8 of 8 runs. Version 0.4 has it too.
- **How it showed:** The only viewer of an ordered track was cut off or stopped for 21 to 40 s, and returned while `publish` still ran. It lost 40 to 200 lines and said so, but `publish` exited with 0. With a second viewer it exited with 1.
- **Cause:** Without a viewer the log is stopped after 15 s, and acknowledged. That fixed the writer's result, so the viewer's later request in vain failed nothing. After a longer outage the viewer had given up, and did not request the rest at all.
- **Fix:** A publisher remembers the extent of its last 1,024 ordered logs per name, and a request in vain for any of their frames fails `Shutdown`. A viewer that has given up on an ordered log requests its rest when it finds the publisher's next one.
- **A regression,** found by another model tester: at first a viewer with a maximum latency made that request too. Its relay no longer knew the log as ordered, stated no latency, and so failed `Shutdown`. Behind 0.4 or `moq-relay`, which never state one, such a viewer still fails it after an outage of 25 s.
- **A second regression:** a new client's FETCH of an expired group failed `Shutdown` after the log's viewers had left in order. The publisher now remembers only logs whose last subscriber was interrupted. Such a FETCH during a live log failed it before too.
- **Considered, not built:** to fail each log that is stopped after an interruption. A viewer's crash would then fail its publisher.
- **Test:** `TestShutdownFailsIfAViewerReturnsTooLateForAnOrderedTrack`, with controls for a short outage, an idle track and a maximum latency.
- **Cost:** 40 bytes per ended ordered log, and one more round trip before the next log for such a viewer.
- **Limit:** The publisher cannot know of a viewer that returns after its `Shutdown`, through 0.3, or with version 0.4 after it has given up.
- **Still open,** by that repair: a viewer that leaves in order more than 15 s after the interruption is the last subscriber, so the log is not remembered (`TestShutdownFailsIfAViewerReturnsTooLateAfterAnotherHasLeft`). A relay's Cancel does not state earlier interruptions.
