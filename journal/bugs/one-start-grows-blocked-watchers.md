# One start grew every blocked watcher to the size of the table

- **Found by** a model developer, who traced the thin margin of a memory test.
- **How it showed:** With thousands of unread announce streams, a relay with `max-memory-mib = 256` peaked at 186 to 241 MiB in eight runs, and another tenant's start took up to 1.7 s.
- **Cause:** A watcher of all names kept its queued starts in a dense bit set. One start with a high index grew the sets of all watchers in one step, which the memory guard cannot interrupt:
  39,592 bytes were allocated per watcher at 100,000 names.
- **Fix:** That set is sparse for every watcher. Ten runs peaked at 185 to 204 MiB, and the start took up to 0.2 s. Holding back first outputs during a memory emergency had changed nothing.
- **Test:** `TestOneStartAllocatesLittleForBlockedWatchersOfALargeTable`.
- **Cost:** Encoding a table of 40,000 names for one watcher takes 3.1 ms instead of 2.6 (medians of three).
