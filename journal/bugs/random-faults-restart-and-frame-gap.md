# Extra restarts and one missing frame under random faults (open)

- **Found by** an independent model tester's checker of client records, at `7e7b887`, in 16 random schedules.
- **How it showed:** With overlapping processes of one relay, 100 events were second restarts, and 40 in an earlier run. The tester took those 40 for an error of the checker, since the publisher had as many new sessions.
  In a tree with links of 2 to 20 Mbit/s, 20 events were second restarts, and one viewer lacked one frame with no logged loss. That `Subscribe` did not return nil. The earlier run of that schedule passed.
- **Cause:** Not traced.
- **Fix:** None was attempted.
- **Test:** None.
