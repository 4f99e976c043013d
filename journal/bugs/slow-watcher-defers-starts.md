# One slow subscriber delayed all starts behind its relay

- **Found by** an independent model tester of the fixes for overload.
- **How it showed:** At a relay with stalls of 50 to 100 ms, one subscriber on 250 kbit/s with 5,000 queued ends made starts take 5 to 9 s (de8415a: 0.5 to 1.6 s).
- **Cause:** A regression. A late relay paused bulk work for queued ends, although they waited for the network and the relay slept.
- **Fix:** It pauses for them only while its last wake-up was late. Starts then took 0.1 s in one run.
- **Test:** `TestSlowWatcherDefersNoStartAfterATimelyWakeUp`.
- **Cost:** None measured.
