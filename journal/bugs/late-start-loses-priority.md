# Some starts waited for most of a minute while others passed (reduced, still open)

- **Found by** an independent model tester of overload.
- **How it showed:** In a rolling upgrade on a saturated host, single starts took 27 to 73 s.
- **Causes:** A start lost its priority at an age of 3 s, and then waited behind all v1 reroutes at each further hop. A link also queued over 1 MB at a starved reader.
- **Fix:** First claims of publications under 30 s old have a class between starts and bulk work. The window follows the rate of an overloaded peer.
- **Result:** In five simulated rolling restarts of 40 relays with 0.006 cores each, the slowest start fell from 39 to 49 s, with three runs incomplete, to 12 to 27 s.
  Without restarts the same storm takes 5.4 to 5.9 s. **Relay processes show no gain:** with 120 relays on 2 cores the slowest start took 48 s, against 38 s for de8415a, on a busy machine.
  With only the new window it took 36 s with counters, against 23 s without. The lab's table is under a minute old. `production-1000` on `tiered` had 11.3 million late starts and a preload of 29 s
  with 6,269 false ends, and another run had no table after 30 s. The earlier record is 12.4 million, 21 s and 126 false ends; de8415a was not run beside it.
- **Failed attempts:** Extending the priority only at overloaded relays left 17 to 37 s, because restarted relays get their names from idle peers. A smaller window for bulk work changed little.
  A relay that defers its reroutes while it awaits late starts cut the slowest simulated start from 12 to 28 s to 10 to 20 s. An upgrade of 140 relays on 4 cores then had 269,173 and no late starts, against 500,514 and 511,569.
  It was not adopted: one run of `peak-region-cut` at that size had 2,560 stale names with it, and one of an earlier build had none.
- **Tests:** `TestStartPassesATableThatAnOverloadedPeerReadsSlowly`, and `TestLateStartsPassTheReroutesOfARollingRestart`. The latter requires 30 s, and is expected to fail the promised 3 s.
- **Cost:** Two more bits per publication.
- **Remainder:** Starts are late while the host is saturated. The reroutes of v1 keep it saturated for tens of seconds after the last restart. A table that is itself under a minute old shares the new class.
