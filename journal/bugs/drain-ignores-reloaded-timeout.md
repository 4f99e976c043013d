# A drain ignored a reloaded timeout

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** A reload of `drain-timeout` from 20 s to 1 s during a drain was logged as a success, but the relay exited after 20.5 s.
- **Cause:** `Drain` read the timeout once.
- **Fix:** A reload wakes the wait for the clients, which counts the new value from the start of the drain. That case now takes 1.4 s, and a reload from 3 s to 8 s takes 8.5 s.
- **Test:** `TestDrainFollowsAReloadedTimeout`.
- **Cost:** None. A drain that began with at most the default cannot be prolonged beyond it, and logs that. It has stopped renewing its leases, so its broadcasts would end while their publishers are served.
