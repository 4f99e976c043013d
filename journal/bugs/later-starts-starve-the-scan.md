# A slow watcher never got the rest of its initial table

- **Found by** an independent model tester of the core. de8415a has it too.
- **How it showed:** Beside 800 starts a second, a watcher with 400 kbit/s still lacked 1,976 of 3,000 permanent names after 60 s.
- **Cause:** The scan continued only when no start was queued. The scan of a prefix also waited before each quantum until all new names were sorted.
- **Fix:** The scan also queues its next 256 names after every 512 dequeued starts. It waits for the sort only once, since later starts are queued without it.
- **Result:** All 3,000 names arrive after 11.0 s, in 2 of 2 runs.
- **Test:** `TestScanCompletesWhileNamesStartFasterThanTheWatcherReads`, which fails without either part.
- **Cost:** Until its table is complete, such a watcher gets new starts later.
- **Still open:** A takeover includes an end, and therefore precedes all starts. Takeovers that outpace a watcher without a pause starve its starts (`TestStartIsOutputWhileTakeoversOutpaceTheWatcher`, expected to fail; not run on relay processes). No fix was tried, since it would change that documented order.
