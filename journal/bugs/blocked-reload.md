# A blocked file read disabled the cordon signals and the exit

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** A reload read a FIFO, which stands for a hung network file system. The relay then stayed `ready` after SIGUSR1, and still ran 20 s after SIGTERM.
- **Cause:** One loop ran the reloads and received the cordon signals and the result of the drain. A blocked read at the start ignored SIGTERM too.
- **Fix:** Reloads have their own goroutine. SIGTERM or SIGINT before the relay has started exits at once.
- **Test:** `TestBlockedReloadDelaysNeitherACordonNorTheExit`, `TestBlockedStartDoesNotDelayTheExit`.
- **Cost:** None. Later reloads still wait for a blocked one.
