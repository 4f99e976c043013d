# A WebSocket publisher's clean end is reported as a loss

**Found by** an independent model tester of the clients.

**Symptom.** With a Node `@moq/net` publisher, every frame of a completed track arrived, but `Subscribe` returned `ErrFramesMissing` in 6 of 6 runs. After a closed broadcast, `subscribe` exited with 1 in 4 of 4. `de8415a` passed one run of each.

**Cause.** By reading only: `probePauseLocked` never confirms the pause on WebSocket.

**State.** Open, with no fix and no test.
